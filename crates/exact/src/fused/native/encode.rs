//! The bytes of the few x86-64 instructions that a loop needs. Their names are those of Intel's manual.

/// An instruction in the EVEX encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Opcode {
    map: u8,
    prefix: u8,
    is_wide: bool,
    /// Zero for 128 bits, one for 256 and two for 512.
    length: u8,
    byte: u8,
    immediate: Option<u8>,
}

const fn opcode(map: u8, byte: u8) -> Opcode {
    Opcode { map, prefix: 1, is_wide: true, length: 2, byte, immediate: None }
}

pub const VADDPD: Opcode = opcode(1, 0x58);
pub const VMULPD: Opcode = opcode(1, 0x59);
pub const VSUBPD: Opcode = opcode(1, 0x5C);
/// Like [`VMAXPD`], it gives its second operand if either is NaN.
pub const VMINPD: Opcode = opcode(1, 0x5D);
pub const VDIVPD: Opcode = opcode(1, 0x5E);
pub const VMAXPD: Opcode = opcode(1, 0x5F);
pub const VPANDQ: Opcode = opcode(1, 0xDB);
pub const VPORQ: Opcode = opcode(1, 0xEB);
pub const VPADDQ: Opcode = opcode(1, 0xD4);
pub const VPMULLQ: Opcode = opcode(2, 0x40);
pub const VPSLLVQ: Opcode = opcode(2, 0x47);
pub const VPSRLVQ: Opcode = opcode(2, 0x45);
pub const VPCMPEQQ: Opcode = opcode(2, 0x29);
pub const VPMAXUQ: Opcode = opcode(2, 0x3F);
pub const VPMINUQ: Opcode = opcode(2, 0x3B);
pub const VCVTPD2QQ: Opcode = opcode(1, 0x7B);
pub const VCVTQQ2PD: Opcode = Opcode { prefix: 2, ..opcode(1, 0xE6) };
pub const VCVTUDQ2PD: Opcode = Opcode { prefix: 2, is_wide: false, ..opcode(1, 0x7A) };
pub const VBLENDMPD: Opcode = opcode(2, 0x65);
pub const VMOVUPD_LOAD: Opcode = opcode(1, 0x10);
pub const VMOVUPD_STORE: Opcode = opcode(1, 0x11);
pub const VBROADCASTSD: Opcode = opcode(2, 0x19);
pub const VPERMPD: Opcode = opcode(2, 0x16);
pub const VPERMT2PD: Opcode = opcode(2, 0x7F);
pub const VPTESTMQ: Opcode = opcode(2, 0x27);
pub const VPMOVZXBQ: Opcode = opcode(2, 0x32);
pub const VMOVSD: Opcode = Opcode { prefix: 3, length: 0, ..opcode(1, 0x10) };
pub const VMOVHPD: Opcode = Opcode { length: 0, ..opcode(1, 0x16) };
pub const VINSERTF64X2: Opcode = opcode(3, 0x18);

const VRNDSCALEPD: Opcode = opcode(3, 0x09);
pub const ROUND_TO_EVEN: Opcode = VRNDSCALEPD.with(8);
pub const ROUND_DOWN: Opcode = VRNDSCALEPD.with(9);
pub const ROUND_UP: Opcode = VRNDSCALEPD.with(10);
pub const ROUND_TO_ZERO: Opcode = VRNDSCALEPD.with(11);

const VCMPPD: Opcode = opcode(1, 0xC2);
pub const EQUAL: Opcode = VCMPPD.with(0);
pub const LESS: Opcode = VCMPPD.with(1);
pub const AT_MOST: Opcode = VCMPPD.with(2);
pub const UNORDERED: Opcode = VCMPPD.with(3);

impl Opcode {
    pub const fn with(self, immediate: u8) -> Opcode {
        Opcode { immediate: Some(immediate), ..self }
    }

    /// For a comparison of floats: the one that holds wherever it does not.
    pub fn opposite(self) -> Option<Opcode> {
        self.immediate.map(|predicate| self.with(predicate ^ 4))
    }
}

/// The general registers, by their use.
#[derive(Clone, Copy)]
pub enum Register {
    Scratch = 0,
    Row = 1,
    /// An eighth of the row.
    Vector = 2,
    /// As an index.
    None = 4,
    Pool = 6,
    Tiles = 7,
    Table = 9,
}

#[derive(Clone, Copy)]
pub struct Address {
    pub base: Register,
    pub index: Register,
    pub scale: u8,
    pub offset: u32,
}

#[derive(Clone, Copy)]
pub enum Operand {
    Vector(u8),
    Memory(Address),
}

impl From<u8> for Operand {
    fn from(register: u8) -> Operand {
        Operand::Vector(register)
    }
}

impl From<Address> for Operand {
    fn from(address: Address) -> Operand {
        Operand::Memory(address)
    }
}

/// A function of the tiles, the pool and a number of rows, whose body is one loop.
pub struct Code(Vec<u8>);

/// `endbr64; mov r8, rdx; xor ecx, ecx; xor edx, edx`
const PROLOGUE: [u8; 11] = [0xF3, 0x0F, 0x1E, 0xFA, 0x49, 0x89, 0xD0, 0x31, 0xC9, 0x31, 0xD2];

impl Code {
    pub fn new() -> Code {
        let mut bytes = Vec::with_capacity(super::PAGE_BYTES);
        bytes.extend(PROLOGUE);
        Code(bytes)
    }

    /// Each turn of the loop has taken so many vectors.
    pub fn finish(mut self, vectors: u8) -> Vec<u8> {
        // add rdx, vectors; add rcx, 8 × vectors; cmp rcx, r8; jb
        self.0.extend([0x48, 0x83, 0xC2, vectors, 0x48, 0x83, 0xC1, 8 * vectors, 0x4C, 0x39, 0xC1, 0x0F, 0x82]);
        self.0.extend((PROLOGUE.len() as i32 - self.0.len() as i32 - 4).to_le_bytes());
        // vzeroupper; ret
        self.0.extend([0xC5, 0xF8, 0x77, 0xC3]);
        self.0
    }

    /// An instruction with only two operands has zero for the middle one.
    pub fn emit(&mut self, opcode: Opcode, first: u8, middle: u8, last: impl Into<Operand>) {
        self.masked(opcode, 0, first, middle, last.into());
    }

    pub fn masked(&mut self, opcode: Opcode, mask: u8, first: u8, middle: u8, last: Operand) {
        let (x, b) = match last {
            Operand::Vector(register) => (register >> 4, register >> 3 & 1),
            Operand::Memory(address) => (address.index as u8 >> 3, address.base as u8 >> 3),
        };
        self.0.extend([
            0x62,
            !((first >> 3 & 1) << 3 | x << 2 | b << 1 | first >> 4) << 4 | opcode.map,
            u8::from(opcode.is_wide) << 7 | (!middle & 15) << 3 | 4 | opcode.prefix,
            opcode.length << 5 | (!middle >> 4 & 1) << 3 | mask,
            opcode.byte,
        ]);
        match last {
            Operand::Vector(register) => self.0.push(0xC0 | (first & 7) << 3 | register & 7),
            Operand::Memory(address) => self.address(first, address),
        }
        self.0.extend(opcode.immediate);
    }

    /// `mov`
    pub fn load_word(&mut self, to: Register, from: Address) {
        self.0.extend([0x48 | (to as u8 >> 3) << 2 | (from.index as u8 >> 3) << 1 | from.base as u8 >> 3, 0x8B]);
        self.address(to as u8, from);
    }

    /// `kmovb`, to an address without [`Register::Table`].
    pub fn store_mask(&mut self, mask: u8, to: Address) {
        self.0.extend([0xC5, 0xF9, 0x91]);
        self.address(mask, to);
    }

    fn address(&mut self, register: u8, Address { base, index, scale, offset }: Address) {
        self.0
            .extend([0x84 | (register & 7) << 3, (scale.ilog2() as u8) << 6 | (index as u8 & 7) << 3 | base as u8 & 7]);
        self.0.extend(offset.to_le_bytes());
    }
}
