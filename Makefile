# Each target installs what it lacks. Only Rust has to be there already.

WHATIF := target/release/whatif
PYTHON := target/python
SPEED_PYTHON := target/speed/python
DIST_PYTHON := target/packaging
JOBS := 1
CLIENTS := crates/whatif/tests/clients
REQUIREMENTS := $(CLIENTS)/requirements.txt crates/whatif/tests/lakes/requirements.txt promises/requirements.txt
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo)

.PHONY: build instrumented dist demo test superset promises speed lint build-tools test-tools

build: build-tools
	@scripts/install etcd
	cargo build --release --locked --package whatif --no-default-features

# With failpoints and measuring hooks.
instrumented: build-tools
	@scripts/install etcd
	cargo build --release --locked --workspace --bins

# A wheel and a Debian package, in target/dist.
dist: build-tools $(DIST_PYTHON)/requirements.txt
	@scripts/install etcd
	PATH=$(abspath $(DIST_PYTHON))/bin:$$PATH scripts/package
	scripts/check-packages

demo: build
	$(WHATIF) demo

test: build-tools test-tools
	cargo test --release --locked --workspace --no-fail-fast
	$(MAKE) promises

# Has Superset draw a scenario. It is too heavy for every commit.
superset: build-tools test-tools target/superset/requirements.txt
	cargo test --release --locked --workspace --test it -- --ignored clients::superset

# Breaks a cluster under load, and holds it to its promises. See docs/promises.md for longer runs.
promises: instrumented test-tools
	@scripts/install faults
	$(AS_ROOT) $(PYTHON)/bin/python -B -m promises run --seed 1 --seconds 60 \
	  --episodes two_faults two_down blackout_that_ruins_two_disks forgetful_voter

# Times scenarios against DuckDB, and remakes the README's tables and plot. See docs/speed.md.
speed: instrumented $(SPEED_PYTHON)/requirements.txt
	$(SPEED_PYTHON)/bin/python -B -m speed run --jobs $(JOBS)
	$(SPEED_PYTHON)/bin/python -B -m speed render

lint: build-tools
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings

build-tools:
	@scripts/install cc protoc

# PostgreSQL is the oracle. The rest are the real clients that the tests drive.
test-tools: $(PYTHON)/requirements.txt target/dbt/requirements.txt
	@scripts/install etcd postgresql jdbc chromium

$(PYTHON)/requirements.txt: $(REQUIREMENTS)
$(SPEED_PYTHON)/requirements.txt: speed/requirements.txt
$(DIST_PYTHON)/requirements.txt: deploy/requirements.txt
target/dbt/requirements.txt: $(CLIENTS)/dbt/requirements.txt
target/superset/requirements.txt: $(CLIENTS)/superset/requirements.txt
$(addsuffix /requirements.txt,$(PYTHON) $(SPEED_PYTHON) $(DIST_PYTHON) target/dbt target/superset):
	@scripts/install venv
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet $(addprefix --requirement ,$^)
	cat $^ > $@
