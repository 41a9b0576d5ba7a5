One rounded charge over 15 million calls, by an interpreter, by Cranelift and by rustc. It is no part of the workspace.

It reads `columns/TABLE.COLUMN`, each a file of little-endian 32-bit integers (decimals without their point), from the folder that it runs in:

    RUSTFLAGS=-Ctarget-cpu=native cargo run --release --bin kernels
