# Each target installs what it lacks. Only Rust has to be there already.

WHATIF := target/release/whatif
PYTHON := target/python
SPEED_PYTHON := target/speed/python
DIST_PYTHON := target/packaging
WORKBENCH := crates/server/workbench
JOBS := 1
# Most of those scripts wait for a cluster, which takes about four cores.
BUG_JOBS = $(shell echo $$(($$(nproc) / 4 + 1)))
REQUIREMENTS := crates/whatif/tests/clients/requirements.txt promises/requirements.txt bugs/requirements.txt scripts/requirements.txt
# These clients pin packages against each other, so each has an environment of its own.
CLIENT_REQUIREMENTS := $(foreach name,drivers dbt lakes superset,target/$(name)/requirements.txt)
# The fuzzer's largest slices, each of which keeps four cores or more busy for minutes. `make long` runs them.
LONG_TESTS := fuzz::random_ fuzz::all_and_lines fuzz::json_and_arrays fuzz::recursive_queries fuzz::wide_changes
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo)

.PHONY: build dist demo quick test unit-tests outside-tests superset seaweedfs promises bugs long speed lint build-tools test-tools

build: build-tools
	@scripts/install etcd
	cargo build --release --locked --bin whatif

# A wheel and a Debian package, in target/dist.
dist: $(DIST_PYTHON)/requirements.txt
	@scripts/install cc dpkg etcd
	PATH="$(abspath $(DIST_PYTHON))/bin:$$PATH" scripts/package
	scripts/check-packages

demo: build
	$(WHATIF) demo

# The golden scripts, PostgreSQL's dialect and the stored formats. T names other tests: `make quick T=refresh::`.
T := golden:: dialect:: schema:: migration_from_0_6::
quick: build-tools test-tools
	cargo test --locked --workspace --test it -- $(T)

test: build test-tools
	cargo test --locked --workspace --no-run
	$(MAKE) --jobs 2 --keep-going --output-sync unit-tests outside-tests
	$(MAKE) promises
	$(MAKE) bugs

# Cargo runs one test program at a time, and most end in a few long tests.
unit-tests:
	cargo test --locked --workspace --no-fail-fast --lib --bins
	cargo test --locked --workspace --doc

outside-tests:
	WHATIF_OPTIMISED=$(abspath $(WHATIF)) cargo test --locked --workspace --no-fail-fast --test '*' -- $(addprefix --skip=,$(LONG_TESTS))

# Superset takes minutes to install, so `test` leaves it out.
superset: build-tools target/superset/requirements.txt
	cargo test --locked --workspace --test it -- --ignored clients::superset

# Follows a table through a real Iceberg REST catalog. It needs SeaweedFS's `weed`, 4.18 or later, which Debian lacks.
WEED := weed
seaweedfs: build target/lakes/requirements.txt
	@scripts/install faults
	$(AS_ROOT) env CLIENTS=lakes bugs/run crates/whatif/tests/clients/lakes/with_seaweedfs.py "$$(command -v $(WEED))"

# Breaks a cluster under load, and holds it to its promises. See docs/promises.md for longer runs.
promises: build test-tools
	@scripts/install faults
	$(AS_ROOT) $(PYTHON)/bin/python -B -m promises run --seed 1 --seconds 60 \
	  --episodes two_faults two_down blackout_that_ruins_two_disks forgetful_voter

# The mended bugs that only a script can show, and then the open ones, which are expected to fail. See bugs/README.md.
bugs: build test-tools
	@scripts/install faults
	$(AS_ROOT) bugs/all --jobs $(BUG_JOBS) bugs/mended/*.py
	$(AS_ROOT) bugs/all --jobs $$((2 * $(BUG_JOBS))) bugs/open

# What would take `make test` past an hour on eight cores. Run it before a release, and after a change to `cluster` or to plans, on 32 cores.
long: build test-tools
	@scripts/install faults
	WHATIF_OPTIMISED=$(abspath $(WHATIF)) cargo test --locked --workspace --no-fail-fast --test it -- $(LONG_TESTS)
	$(AS_ROOT) bugs/all --jobs $(BUG_JOBS) bugs/mended/clusters

# Times scenarios against DuckDB, and remakes the tables and the plot of docs/speed.md.
speed: build $(SPEED_PYTHON)/requirements.txt
	$(SPEED_PYTHON)/bin/python -B -m speed run --jobs $(JOBS)
	$(SPEED_PYTHON)/bin/python -B -m speed render

lint: build-tools $(PYTHON)/requirements.txt $(WORKBENCH)/node_modules
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings
	scripts/lint-python
	scripts/list-bugs --check
	cat promises/planted/*.patch | patch --dry-run --quiet --fuzz 0 --strip 1
	npm --prefix $(WORKBENCH) run --silent lint

$(WORKBENCH)/node_modules: $(WORKBENCH)/package-lock.json
	@scripts/install npm
	npm --prefix $(WORKBENCH) ci --no-audit --no-fund
	touch $@

build-tools:
	@scripts/install cc protoc

# PostgreSQL is the oracle. The rest are the real clients that the tests drive.
test-tools: $(PYTHON)/requirements.txt target/drivers/requirements.txt target/dbt/requirements.txt target/lakes/requirements.txt
	@scripts/install etcd postgresql jdbc chromium spreadsheet

$(PYTHON)/requirements.txt: $(REQUIREMENTS)
$(SPEED_PYTHON)/requirements.txt: speed/requirements.txt
$(DIST_PYTHON)/requirements.txt: deploy/requirements.txt
$(CLIENT_REQUIREMENTS): target/%: crates/whatif/tests/clients/%
$(PYTHON)/requirements.txt $(SPEED_PYTHON)/requirements.txt $(DIST_PYTHON)/requirements.txt $(CLIENT_REQUIREMENTS):
	@scripts/install venv
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet $(addprefix --requirement ,$^)
	cat $^ > $@
