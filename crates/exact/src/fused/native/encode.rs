//! The few x86-64 instructions that a loop needs, by the names of Intel's manual. `iced-x86` makes their bytes.

use iced_x86::Code::*;
use iced_x86::{Encoder, IcedError, Instruction, OpKind, Register};

/// What an instruction does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Opcode {
    code: iced_x86::Code,
    immediate: Option<u8>,
}

const fn opcode(code: iced_x86::Code) -> Opcode {
    Opcode { code, immediate: None }
}

pub const VADDPD: Opcode = opcode(EVEX_Vaddpd_zmm_k1z_zmm_zmmm512b64_er);
pub const VMULPD: Opcode = opcode(EVEX_Vmulpd_zmm_k1z_zmm_zmmm512b64_er);
pub const VSUBPD: Opcode = opcode(EVEX_Vsubpd_zmm_k1z_zmm_zmmm512b64_er);
pub const VDIVPD: Opcode = opcode(EVEX_Vdivpd_zmm_k1z_zmm_zmmm512b64_er);
pub const VMAXPD: Opcode = opcode(EVEX_Vmaxpd_zmm_k1z_zmm_zmmm512b64_sae);
/// Like [`VMAXPD`], it gives its second operand if either is NaN.
pub const VMINPD: Opcode = opcode(EVEX_Vminpd_zmm_k1z_zmm_zmmm512b64_sae);
pub const VPANDQ: Opcode = opcode(EVEX_Vpandq_zmm_k1z_zmm_zmmm512b64);
pub const VPXORQ: Opcode = opcode(EVEX_Vpxorq_zmm_k1z_zmm_zmmm512b64);
pub const VPADDQ: Opcode = opcode(EVEX_Vpaddq_zmm_k1z_zmm_zmmm512b64);
pub const VPMULLQ: Opcode = opcode(EVEX_Vpmullq_zmm_k1z_zmm_zmmm512b64);
pub const VPSLLVQ: Opcode = opcode(EVEX_Vpsllvq_zmm_k1z_zmm_zmmm512b64);
pub const VPSRLVQ: Opcode = opcode(EVEX_Vpsrlvq_zmm_k1z_zmm_zmmm512b64);
pub const VPMAXUQ: Opcode = opcode(EVEX_Vpmaxuq_zmm_k1z_zmm_zmmm512b64);
pub const VPMINUQ: Opcode = opcode(EVEX_Vpminuq_zmm_k1z_zmm_zmmm512b64);
pub const VBLENDMPD: Opcode = opcode(EVEX_Vblendmpd_zmm_k1z_zmm_zmmm512b64);
pub const VPERMPD: Opcode = opcode(EVEX_Vpermpd_zmm_k1z_zmm_zmmm512b64);
pub const VPERMT2PD: Opcode = opcode(EVEX_Vpermt2pd_zmm_k1z_zmm_zmmm512b64);
pub const VPCMPEQQ: Opcode = opcode(EVEX_Vpcmpeqq_kr_k1_zmm_zmmm512b64);
pub const VPTESTMQ: Opcode = opcode(EVEX_Vptestmq_kr_k1_zmm_zmmm512b64);
pub const VCVTPD2QQ: Opcode = opcode(EVEX_Vcvtpd2qq_zmm_k1z_zmmm512b64_er);
pub const VCVTQQ2PD: Opcode = opcode(EVEX_Vcvtqq2pd_zmm_k1z_zmmm512b64_er);
pub const VCVTUDQ2PD: Opcode = opcode(EVEX_Vcvtudq2pd_zmm_k1z_ymmm256b32_er);
pub const VMOVUPD_LOAD: Opcode = opcode(EVEX_Vmovupd_zmm_k1z_zmmm512);
pub const VMOVUPD_STORE: Opcode = opcode(EVEX_Vmovupd_zmmm512_k1z_zmm);
pub const VBROADCASTSD: Opcode = opcode(EVEX_Vbroadcastsd_zmm_k1z_xmmm64);
pub const VPMOVZXDQ: Opcode = opcode(EVEX_Vpmovzxdq_zmm_k1z_ymmm256);
pub const VPMOVZXBQ: Opcode = opcode(EVEX_Vpmovzxbq_zmm_k1z_xmmm64);
pub const VMOVSD: Opcode = opcode(EVEX_Vmovsd_xmm_k1z_m64);
pub const VMOVHPD: Opcode = opcode(EVEX_Vmovhpd_xmm_xmm_m64);
pub const VINSERTF64X2: Opcode = opcode(EVEX_Vinsertf64x2_zmm_k1z_zmm_xmmm128_imm8);
pub const VFMADD213PD: Opcode = opcode(EVEX_Vfmadd213pd_zmm_k1z_zmm_zmmm512b64_er);
/// `a & b | c`, where a is also the result.
pub const AND_THEN_OR: Opcode = opcode(EVEX_Vpternlogq_zmm_k1z_zmm_zmmm512b64_imm8).with(0xEA);
pub const VGATHERQPD: Opcode = opcode(EVEX_Vgatherqpd_zmm_k1_vm64z);
pub const KXNORB: Opcode = opcode(VEX_Kxnorb_kr_kr_kr);
pub const KMOVB: Opcode = opcode(VEX_Kmovb_m8_kr);
pub const MOV: Opcode = opcode(Mov_r64_rm64);

const VRNDSCALEPD: Opcode = opcode(EVEX_Vrndscalepd_zmm_k1z_zmmm512b64_imm8_sae);
pub const ROUND_TO_EVEN: Opcode = VRNDSCALEPD.with(8);
pub const ROUND_DOWN: Opcode = VRNDSCALEPD.with(9);
pub const ROUND_UP: Opcode = VRNDSCALEPD.with(10);
pub const ROUND_TO_ZERO: Opcode = VRNDSCALEPD.with(11);

const VCMPPD: Opcode = opcode(EVEX_Vcmppd_kr_k1_zmm_zmmm512b64_imm8_sae);
pub const EQUAL: Opcode = VCMPPD.with(0);
pub const LESS: Opcode = VCMPPD.with(1);
pub const AT_MOST: Opcode = VCMPPD.with(2);
pub const UNORDERED: Opcode = VCMPPD.with(3);

pub const TILES: Register = Register::RDI;
pub const POOL: Register = Register::RSI;
pub const ROW: Register = Register::RCX;
/// An eighth of the row. The number of rows comes in it.
pub const VECTOR: Register = Register::RDX;
pub const SCRATCH: Register = Register::RAX;
pub const TABLE: Register = Register::R9;
const ROWS: Register = Register::R8;

impl Opcode {
    pub const fn with(self, immediate: u8) -> Opcode {
        Opcode { immediate: Some(immediate), ..self }
    }

    /// For a comparison of floats: the one that holds wherever it does not.
    pub fn opposite(self) -> Option<Opcode> {
        self.immediate.map(|predicate| self.with(predicate ^ 4))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Operand {
    Vector(u8),
    /// The lowest quarter of one.
    Pair(u8),
    Mask(u8),
    Word(Register),
    Memory {
        base: Register,
        index: Register,
        scale: u8,
        offset: u32,
    },
}

/// The body of a loop, in a function of the tiles, the pool and a number of rows. Each instruction may have a mask.
#[derive(PartialEq, Eq, Hash)]
pub struct Code {
    /// How many each turn takes.
    vectors: u8,
    body: Vec<(Opcode, u8, [Option<Operand>; 3])>,
}

impl Code {
    pub fn new(vectors: u8, capacity: usize) -> Code {
        Code { vectors, body: Vec::with_capacity(capacity) }
    }

    pub fn size_bytes(&self) -> usize {
        self.body.capacity() * self.body.first().map_or(0, size_of_val)
    }

    pub fn emit<const N: usize>(&mut self, opcode: Opcode, operands: [Operand; N]) {
        self.masked(opcode, 0, operands);
    }

    pub fn masked<const N: usize>(&mut self, opcode: Opcode, mask: u8, operands: [Operand; N]) {
        self.body.push((opcode, mask, std::array::from_fn(|at| operands.get(at).copied())));
    }

    /// Those of the whole function.
    pub fn bytes(&self) -> Result<Vec<u8>, IcedError> {
        let (mut encoder, mut len, vectors) = (Encoder::new(64), 0, i32::from(self.vectors));
        let mut add = |instruction: Instruction| {
            len += encoder.encode(&instruction, len)? as u64;
            Ok::<_, IcedError>(len)
        };
        add(Instruction::with(Endbr64))?;
        add(Instruction::with2(Mov_r64_rm64, ROWS, VECTOR)?)?;
        add(Instruction::with2(Xor_r64_rm64, VECTOR, VECTOR)?)?;
        let turn = add(Instruction::with2(Xor_r64_rm64, ROW, ROW)?)?;
        for &(opcode, mask, operands) in &self.body {
            add(instruction(opcode, mask, operands))?;
        }
        add(Instruction::with2(Add_rm64_imm8, VECTOR, vectors)?)?;
        add(Instruction::with2(Add_rm64_imm8, ROW, 8 * vectors)?)?;
        add(Instruction::with2(Cmp_r64_rm64, ROW, ROWS)?)?;
        add(Instruction::with_branch(Jb_rel32_64, turn)?)?;
        add(Instruction::with(VEX_Vzeroupper))?;
        add(Instruction::with(Retnq))?;
        Ok(encoder.take_buffer())
    }
}

fn instruction(opcode: Opcode, mask: u8, operands: [Option<Operand>; 3]) -> Instruction {
    let mut instruction = Instruction::new();
    instruction.set_code(opcode.code);
    instruction.set_op_mask(if mask == 0 { Register::None } else { Register::K0 + u32::from(mask) });
    for (operand, at) in operands.into_iter().flatten().zip(0..) {
        match operand {
            Operand::Vector(number) => instruction.set_op_register(at, Register::ZMM0 + u32::from(number)),
            Operand::Pair(number) => instruction.set_op_register(at, Register::XMM0 + u32::from(number)),
            Operand::Mask(number) => instruction.set_op_register(at, Register::K0 + u32::from(number)),
            Operand::Word(register) => instruction.set_op_register(at, register),
            Operand::Memory { base, index, scale, offset } => {
                instruction.set_op_kind(at, OpKind::Memory);
                instruction.set_memory_base(base);
                instruction.set_memory_index(index);
                instruction.set_memory_index_scale(scale.into());
                instruction.set_memory_displ_size(8);
                instruction.set_memory_displacement64(offset.into());
            }
        }
    }
    if let Some(immediate) = opcode.immediate {
        instruction.set_op_kind(instruction.op_count() - 1, OpKind::Immediate8);
        instruction.set_immediate8(immediate);
    }
    instruction
}
