# Everything is built with the release profile, tests included, so that RocksDB compiles only once.

DIR  ?= run/cluster
PORT ?= 4400
ENGINE ?= rowstore
SIM_SEEDS ?= 100000
# An end-to-end test runs up to eleven servers against real timers, so each gets about three cores.
TEST_THREADS ?= $(shell echo $$(( ($$(nproc) * 3 + 7) / 8 )))

SYNOD := target/release/synod

.PHONY: help
help:
	@sed -n 's/^\([a-z-]*\):.*## /\1\t/p' $(MAKEFILE_LIST) | expand -t 12

.PHONY: build
build: ## Build target/release/synod, and the library that MariaDB loads (ENGINE=postgres adds PostgreSQL's)
	@scripts/packages build $(filter postgres,$(ENGINE))
	cargo build --release --package synod --package synod-mariadb-provider \
	  $(if $(filter postgres,$(ENGINE)),--package synod-postgres-library)

.PHONY: up
up: build ## Start a three-member cluster and print how to connect (DIR=run/cluster PORT=4400 ENGINE=rowstore|mariadb|postgres)
	@scripts/packages up $(filter mariadb,$(ENGINE))
	$(SYNOD) up --dir $(DIR) --port $(PORT) --engine $(ENGINE)

.PHONY: down
down: ## Stop that cluster and keep its data
	$(SYNOD) down --dir $(DIR)

.PHONY: package
package: ## Build a Debian package in dist/
	@$(MAKE) --no-print-directory build ENGINE=postgres
	@scripts/packages package
	scripts/package $(SYNOD) target/release/libsynod_wsrep.so target/release/libsynod_postgres_library.so dist

.PHONY: demo
demo: build ## Pay, kill the primary, freeze the next one, and show that nothing was lost
	@scripts/demo

.PHONY: test-programs
test-programs:
	@scripts/packages build test postgres
	@scripts/s3-server
	@scripts/debezium >/dev/null
	cargo test --release --workspace --no-run
	@# The upgrade tests would build this themselves, and take the cores from the tests beside them.
	scripts/next-release

.PHONY: test
test: test-programs ## Run every test
	RUST_TEST_THREADS=$(TEST_THREADS) cargo test --release --workspace --no-fail-fast
	@$(MAKE) --no-print-directory fixed-bugs

.PHONY: upgrade
upgrade: build ## Upgrade from the released build under load, member by member, on every engine (needs the git history)
	@scripts/packages test postgres
	old=$$(scripts/old-build 97bbc832) && \
	  SYNOD_OLD_BUILD=$$old cargo test --release --workspace --test system -- --ignored --nocapture older_folders::rolling postgres::upgrades

.PHONY: sim
sim: ## Simulate the Paxos core under faults (SIM_SEEDS=100000)
	cargo run --release --package synod-sim -- run --seeds $(SIM_SEEDS)
	cargo run --release --package synod-sim -- run --seeds $$(($(SIM_SEEDS) / 5)) --from 2000000000000
	cargo run --release --package synod-sim -- run --seeds $$(($(SIM_SEEDS) / 20)) --from 500000000000
	cargo run --release --package synod-sim -- run --seeds $$(($(SIM_SEEDS) / 10)) --from 400000000000
	cargo run --release --package synod-sim -- run --seeds $$(($(SIM_SEEDS) / 20)) --from 10000000000000
	cargo run --release --package synod-sim -- run --seeds $$(($(SIM_SEEDS) / 50)) --from 300000000000
	cargo run --release --package synod-sim -- run --seeds $$(($(SIM_SEEDS) / 50)) --from 280000000000
	cargo run --release --package synod-sim -- run --seeds $$(($(SIM_SEEDS) / 20)) --from 270000000000
	cargo run --release --package synod-sim -- run --seeds $$(($(SIM_SEEDS) / 50)) --from 260000000000

.PHONY: model
model: ## Explore every state of the Paxos core within small bounds
	@scripts/model

.PHONY: planted
planted: ## Show that the simulator catches each planted bug
	@scripts/planted

.PHONY: mutants
mutants: ## Break the log's safety code in small ways, and show that the tests notice (SINCE=commit for less)
	@scripts/mutants $(SINCE)

.PHONY: fuzz
fuzz: ## Fuzz the MySQL protocol, SQL, peer frames and segment recovery (FUZZ_SECONDS=600; needs nightly)
	@scripts/packages build
	@scripts/fuzz $(or $(FUZZ_SECONDS),600)

.PHONY: lint
lint: ## Check the format and the links, and run clippy, ruff, mypy and shellcheck with warnings denied
	@scripts/packages build lint postgres
	scripts/lint-scripts
	scripts/check-links *.md crates/README.md $$(find docs -name '*.md')
	python3 -m doctest bench/search.py bench/report.py
	bench/run --check
	cargo fmt --all --check
	cargo clippy --release --workspace --all-targets -- -D warnings

CHECKS ?= bans licenses sources
DENY   := target/tools/bin/cargo-deny

$(DENY):
	cargo install --locked --version 0.22.3 --root target/tools cargo-deny

.PHONY: deny
deny: $(DENY) ## Check the dependencies' licences and sources (CHECKS=advisories needs the internet)
	$(DENY) check $(CHECKS)

.PHONY: bench
bench: build ## Measure Synod and its peers, and rewrite docs/reference/benchmarks.md (BENCH=--help for less)
	@scripts/packages bench
	bench/run $(BENCH)

SEEDS    ?= 1-4
EPISODES ?= 20
JOBS     ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))

.PHONY: faults
faults: build ## Check every promise on real processes under faults (SEEDS=1-4 EPISODES=20 FAULTS=--privileged ENGINE=mariadb|postgres)
	@scripts/packages faults $(filter mariadb postgres,$(ENGINE))
	cargo build --release --package synod-faults
	target/release/synod-faults soak --engine $(ENGINE) --seeds $(SEEDS) --episodes $(EPISODES) --jobs $(JOBS) $(FAULTS)

.PHONY: fixed-bugs known-bugs
fixed-bugs: ## Play the script of each fixed bug, which must pass (BUGS=name for fewer; needs root)
known-bugs: ## Show that each of the README's known issues is still there (BUGS=name for fewer; needs root)
fixed-bugs known-bugs:
	@$(MAKE) --no-print-directory build ENGINE=postgres
	@scripts/packages test plugins faults drivers
	tests/scenes/run $@ $(SYNOD) $(BUGS)

MEMBERS ?= 3
SEED    ?= 1
SECONDS ?= $(if $(filter mariadb postgres,$(ENGINE)),900,360)

.PHONY: promises
promises: build ## Check the promises from outside, as root (ENGINE=mariadb MEMBERS=3 SEED=1 SECONDS=360 PROMISES=--help)
	@scripts/packages promises $(filter mariadb postgres,$(ENGINE))
	$(if $(filter 0,$(shell id -u)),,sudo )tests/outside/run $(SYNOD) --engine $(ENGINE) --members $(MEMBERS) --seed $(SEED) \
	  --seconds $(SECONDS) --out run/promises/$(ENGINE)-$(MEMBERS)-$(SEED)-$$(date +%s) $(PROMISES)

SQL_SEEDS ?= 1-6

.PHONY: fuzz-sql
fuzz-sql: build ## Send random SQL through faults, and compare the members (SQL_SEEDS=1-6 ENGINE=mariadb FAULTS=--privileged)
	@scripts/packages faults $(filter mariadb,$(ENGINE))
	cargo build --release --package synod-faults
	target/release/synod-faults sql --engine $(ENGINE) --seeds $(SQL_SEEDS) --jobs $(JOBS) $(FAULTS)

STORIES := target/release/synod-faults stories --engine $(ENGINE) --rounds 1 --out run/stories

.PHONY: stories
stories: build ## Play the faults that have one known right answer, and their control without the faults
	$(if $(filter mariadb,$(ENGINE)),@scripts/packages mariadb)
	cargo build --release --package synod-faults
	$(STORIES) --seed 1
	$(STORIES) --seed 1 --harmless
# The races use MySQL's own SQL.
ifneq ($(ENGINE),postgres)
	$(STORIES) --seed 2 --races
	$(STORIES) --seed 1 --harmless --races
endif
