# Changes to fault tests

When a fault test fails, the system is mended, not the test. Sometimes a test is itself wrong, or asserts behaviour that
was changed on purpose. It is then replaced by one as strict, and someone who did not write the change checks that. This
file lists those changes.

| test | what changed, and why | checked |
|---|---|---|
