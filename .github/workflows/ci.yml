name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    # New advisories appear without any commit.
    - cron: "0 5 * * 1"

permissions:
  contents: read

jobs:
  check:
    runs-on: ubuntu-latest
    timeout-minutes: 180
    container:
      # The tests drive Debian's own MariaDB, PyMySQL and Connector/J.
      image: rust:1.95.0-bookworm
      # Some tests mount small file systems, and roll a loop device back.
      options: --privileged --init
    steps:
      - uses: actions/checkout@v4
      - run: .ci/run
      - run: make deny CHECKS=advisories
