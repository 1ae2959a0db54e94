//! The form in which a run crosses a link. journal/encodings.md compares it with others.
//!
//! It is one stream of bits: the numbers of main entries and of extras, the slots, the main words, and
//! the extras. Any words survive under any type; the type only says what they are likely to be.

mod batch;
mod bits;
mod column;
mod extras;
mod floats;
mod integers;
mod positions;
#[cfg(target_arch = "x86_64")]
mod x86;

use super::run::Run;
use bits::{Reader, Writer};
use coscatter_base::{Malformed, Type};
use coscatter_os::cpu::at_full_speed;

/// Even a constant run is padded to a bit an entry, so that a few bytes cannot claim a lot of memory.
const MOST_ENTRIES_A_BYTE: usize = 8;

/// Has a kernel of `x86` do what it can, if the processor has AVX2. Gives the groups of eight that it has done.
macro_rules! vectorised {
    ($kernel:ident($($argument:expr),*)) => {
        match coscatter_os::cpu::Simd::current() {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: the processor has the current set, and all but the plain one include AVX2.
            simd if simd >= coscatter_os::cpu::Simd::Avx2 => unsafe { super::x86::$kernel($($argument),*) },
            _ => 0usize,
        }
    };
}
use vectorised;

impl Run {
    /// Appends the compact form, which is at most 14 bytes an entry, plus 64.
    ///
    /// The run must be as its fields describe, as all from an accumulator or from [`Run::decode`] are.
    pub fn encode(&self, ty: Type, out: &mut Vec<u8>) {
        self.encode_with(ty, true, out);
    }

    /// The same without the slots of its main entries, for a reader who knows them.
    pub fn encode_values(&self, ty: Type, out: &mut Vec<u8>) {
        self.encode_with(ty, false, out);
    }

    fn encode_with(&self, ty: Type, has_slots: bool, out: &mut Vec<u8>) {
        let least_len = out.len() + self.entries().div_ceil(MOST_ENTRIES_A_BYTE);
        at_full_speed(
            #[inline(always)]
            || write(&mut Writer::new(out), self, ty, has_slots),
        );
        out.resize(out.len().max(least_len), 0);
    }

    /// Replaces this run with the one that is all of `bytes`. After an error it is empty.
    ///
    /// It has at most eight entries for each byte.
    pub fn decode(&mut self, ty: Type, bytes: &[u8]) -> Result<(), Malformed> {
        self.decode_with(ty, bytes, None)
    }

    /// The same for what [`encode_values`](Self::encode_values) wrote. Its slots are the first of `slots`.
    pub fn decode_values(&mut self, ty: Type, bytes: &[u8], slots: &[u16]) -> Result<(), Malformed> {
        self.decode_with(ty, bytes, Some(slots))
    }

    fn decode_with(&mut self, ty: Type, bytes: &[u8], slots: Option<&[u16]>) -> Result<(), Malformed> {
        at_full_speed(
            #[inline(always)]
            || read(bytes, self, ty, slots),
        )
        .inspect_err(|_| self.clear())
    }
}

#[inline(always)]
fn write(out: &mut Writer, run: &Run, ty: Type, has_slots: bool) {
    out.number(run.slots.len() as u64);
    out.number(run.extra_slots.len() as u64);
    if has_slots {
        positions::write(out, &run.slots);
    }
    if ty.is_float() && !run.words.is_empty() {
        floats::write(out, &run.words);
    } else {
        integers::write(out, &run.words);
    }
    if !run.extra_slots.is_empty() {
        extras::write(out, run);
    }
}

#[inline(always)]
fn read(bytes: &[u8], run: &mut Run, ty: Type, slots: Option<&[u16]>) -> Result<(), Malformed> {
    let input = &mut Reader::new(bytes);
    let most = bytes.len().saturating_mul(MOST_ENTRIES_A_BYTE).min(u32::MAX as usize) as u64;
    let mains = input.number(most)?;
    let extras = input.number(most - mains)?;
    run.places.clear();
    resize(&mut run.slots, mains)?;
    resize(&mut run.words, mains)?;
    resize(&mut run.extra_slots, extras)?;
    resize(&mut run.extra_words, extras)?;
    match slots.map(|slots| slots.get(..run.slots.len())) {
        None => positions::read(input, &mut run.slots)?,
        Some(Some(known)) => run.slots.iter_mut().zip(known).for_each(|(slot, &known)| *slot = known.into()),
        Some(None) => return Err(Malformed("a run has more values than slots")),
    }
    if ty.is_float() && mains != 0 {
        floats::read(input, &mut run.words)?;
    } else {
        integers::read(input, &mut run.words)?;
    }
    if extras != 0 {
        extras::read(input, run)?;
    }
    if input.check()?.max(run.entries().div_ceil(MOST_ENTRIES_A_BYTE)) != bytes.len() {
        return Err(Malformed("bytes follow the end of a run"));
    }
    Ok(())
}

/// Gives `buffer` its length. Old contents stay, since all are about to be overwritten.
fn resize<T: Copy + Default>(buffer: &mut Vec<T>, len: u64) -> Result<(), Malformed> {
    let more = (len as usize).saturating_sub(buffer.len());
    buffer.try_reserve_exact(more).map_err(|_| Malformed("there is no memory for a run so long"))?;
    buffer.resize(len as usize, T::default());
    Ok(())
}
