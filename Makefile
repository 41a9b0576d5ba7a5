# Each target installs what it lacks. Only Rust has to be there already.

WHATIF := target/release/whatif
PYTHON := target/python
REQUIREMENTS := crates/whatif/tests/clients/requirements.txt

.PHONY: build demo test lint build-tools test-tools

build: build-tools
	@scripts/install etcd
	cargo build --release --locked --bin whatif

demo: build
	$(WHATIF) demo

test: build-tools test-tools
	cargo test --release --locked --workspace --no-fail-fast

lint: build-tools
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings

build-tools:
	@scripts/install cc protoc

# PostgreSQL is the oracle. The rest are the real clients that the tests drive.
test-tools: $(PYTHON)/requirements.txt
	@scripts/install etcd postgresql jdbc chromium

$(PYTHON)/requirements.txt: $(REQUIREMENTS)
	@scripts/install venv
	python3 -m venv $(PYTHON)
	$(PYTHON)/bin/pip install --quiet --requirement $<
	cp $< $@
