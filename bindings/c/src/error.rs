//! Status codes, each thread's last error, and the wall that no panic crosses.

use crate::args::given;
use coscatter::{Error, Fault, Rank, with_default_floats};
use std::cell::{Cell, RefCell};
use std::ffi::{c_char, c_int};
use std::mem::MaybeUninit;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// How a call ended: COSCATTER_OK, which is 0, or an error.
pub type Code = i32;
/// It worked.
pub const COSCATTER_OK: Code = 0;
/// The round failed on every rank. The world is still usable.
pub const COSCATTER_FAILED: Code = 1;
/// The call was begun behind a round that failed, and never became a round.
pub const COSCATTER_CANCELLED: Code = 2;
/// The deadline passed, and the round may yet commit or fail. Ask coscatter_outcome.
pub const COSCATTER_IN_DOUBT: Code = 3;
/// The round is older than those kept.
pub const COSCATTER_EXPIRED: Code = 4;
/// A block no longer exists anywhere.
pub const COSCATTER_LOST: Code = 5;
/// A block and its copy are out of reach for now.
pub const COSCATTER_UNAVAILABLE: Code = 6;
/// A mistake that concerns this rank alone, and made no round.
pub const COSCATTER_USAGE: Code = 7;
/// A setting is unknown or wrong.
pub const COSCATTER_BAD_SETTING: Code = 8;
/// Some ranks did not join in time.
pub const COSCATTER_JOIN_TIMEOUT: Code = 9;
/// The system refused a socket, a file or a thread.
pub const COSCATTER_IO: Code = 10;
/// This rank cannot go on, and should exit.
pub const COSCATTER_STOPPED: Code = 11;
/// A bug in coscatter. Please report it.
pub const COSCATTER_INTERNAL: Code = 12;
/// A block is too large to be one dense array. Its result is still usable.
pub const COSCATTER_NO_MEMORY: Code = 13;
/// The step failed on every rank, and may have changed its fields. The world is still usable.
pub const COSCATTER_STEP_FAILED: Code = 14;

/// Why a round failed: one of COSCATTER_FAULT_*.
pub type FaultCode = i32;
/// The error is not that of a failed round.
pub const COSCATTER_FAULT_NONE: FaultCode = 0;
/// A rank gave bad input. The same call would fail again.
pub const COSCATTER_FAULT_BAD_INPUT: FaultCode = 301;
/// A rank's call differs from the others'. The same call would fail again.
pub const COSCATTER_FAULT_MISMATCH: FaultCode = 302;
/// A rank died or is silent. Retry.
pub const COSCATTER_FAULT_UNREACHABLE: FaultCode = 303;
/// A rank was restarted. Go back to what committed last.
pub const COSCATTER_FAULT_RESTARTED: FaultCode = 304;
/// A rank was restarted in bare mode, and earlier rounds are forgotten.
pub const COSCATTER_FAULT_HISTORY_LOST: FaultCode = 305;
/// A rank's deadline passed. Retry.
pub const COSCATTER_FAULT_GAVE_UP: FaultCode = 306;
/// A rank could not write to its store.
pub const COSCATTER_FAULT_DISK: FaultCode = 307;
/// A rank lacks memory or address space, for its block or for the round's work.
pub const COSCATTER_FAULT_OUT_OF_MEMORY: FaultCode = 308;
/// Something else, which the message tells.
pub const COSCATTER_FAULT_OTHER: FaultCode = 309;
/// It failed too long ago for the reason to be kept. Retry.
pub const COSCATTER_FAULT_FORGOTTEN: FaultCode = 310;

/// An error, in a form that a program can act on.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Failure {
    /// The round that it concerns, or 0. For COSCATTER_CANCELLED, the round that failed.
    pub round: u64,
    /// What the call returned.
    pub status: Code,
    /// For COSCATTER_FAILED, COSCATTER_CANCELLED and COSCATTER_STEP_FAILED, why.
    pub fault: FaultCode,
    /// The first rank to blame or waited for, or -1.
    pub rank: i32,
}

/// Why a call did not work.
pub(crate) struct Trouble {
    failure: Failure,
    message: String,
}

/// The room for a message, with its final 0. A longer one is cut.
const MESSAGE_BYTES: usize = 4096;
const NO_FAILURE: Failure = Failure { round: 0, status: COSCATTER_OK, fault: COSCATTER_FAULT_NONE, rank: -1 };

// Neither has a destructor, so both still serve in an `atexit` handler or a static destructor.
thread_local! {
    static LAST_FAILURE: Cell<Failure> = const { Cell::new(NO_FAILURE) };
    static LAST_MESSAGE: RefCell<[u8; MESSAGE_BYTES]> = const { RefCell::new([0; MESSAGE_BYTES]) };
}

impl Trouble {
    fn plain(status: Code, message: &str) -> Trouble {
        Trouble { failure: Failure { status, ..NO_FAILURE }, message: message.replace('\0', " ") }
    }
}

/// A complaint about an argument.
impl From<String> for Trouble {
    fn from(complaint: String) -> Trouble {
        Trouble::plain(COSCATTER_USAGE, &complaint)
    }
}

impl From<coscatter::NoMemory> for Trouble {
    fn from(lack: coscatter::NoMemory) -> Trouble {
        Error::of_layout(lack).into()
    }
}

impl From<Error> for Trouble {
    fn from(error: Error) -> Trouble {
        let (status, round, ranks): (Code, u64, &[Rank]) = match &error {
            Error::Failed { round, fault, .. } => (COSCATTER_FAILED, round.0, fault.ranks()),
            Error::Cancelled { behind, fault } => (COSCATTER_CANCELLED, behind.0, fault.ranks()),
            Error::StepFailed { round, fault, .. } => (COSCATTER_STEP_FAILED, round.0, fault.ranks()),
            Error::InDoubt { round, waiting_for } => (COSCATTER_IN_DOUBT, round.0, waiting_for),
            Error::Expired { round } => (COSCATTER_EXPIRED, round.0, &[]),
            Error::Lost { round, owner } => (COSCATTER_LOST, round.0, &[*owner]),
            Error::Unavailable { round, owner, .. } => (COSCATTER_UNAVAILABLE, round.0, &[*owner]),
            Error::NoMemory { round, .. } => (COSCATTER_NO_MEMORY, round.0, &[]),
            Error::NoMemoryForHalo { .. } | Error::NoMemoryForLayout { .. } => (COSCATTER_NO_MEMORY, 0, &[]),
            Error::Usage(_) => (COSCATTER_USAGE, 0, &[]),
            Error::Config { .. } => (COSCATTER_BAD_SETTING, 0, &[]),
            Error::JoinTimeout { missing } => (COSCATTER_JOIN_TIMEOUT, 0, missing),
            Error::Io { .. } => (COSCATTER_IO, 0, &[]),
            Error::Stopped(_) => (COSCATTER_STOPPED, 0, &[]),
            _ => (COSCATTER_INTERNAL, 0, &[]),
        };
        let fault = error.cause().map_or(COSCATTER_FAULT_NONE, fault_code);
        let rank = ranks.first().map_or(-1, |rank| rank.0 as i32);
        Trouble {
            failure: Failure { round, status, fault, rank },
            ..Trouble::plain(status, &error.to_string())
        }
    }
}

fn fault_code(fault: &Fault) -> FaultCode {
    match fault {
        Fault::BadInput { .. } => COSCATTER_FAULT_BAD_INPUT,
        Fault::Mismatch { .. } => COSCATTER_FAULT_MISMATCH,
        Fault::Unreachable { .. } => COSCATTER_FAULT_UNREACHABLE,
        Fault::Restarted { .. } => COSCATTER_FAULT_RESTARTED,
        Fault::HistoryLost { .. } => COSCATTER_FAULT_HISTORY_LOST,
        Fault::GaveUp { .. } => COSCATTER_FAULT_GAVE_UP,
        Fault::Disk { .. } => COSCATTER_FAULT_DISK,
        Fault::OutOfMemory { .. } => COSCATTER_FAULT_OUT_OF_MEMORY,
        Fault::Forgotten => COSCATTER_FAULT_FORGOTTEN,
        _ => COSCATTER_FAULT_OTHER,
    }
}

/// Runs the body of an exported function with default floats, and turns its error or panic into a status.
pub(crate) fn guard(body: impl FnOnce() -> Result<(), Trouble>) -> Code {
    guard_in_callers_floats(|| with_default_floats(body))
}

/// Like [`guard`], for a body that runs the caller's code or is run by it, and itself computes with no floats.
pub(crate) fn guard_in_callers_floats(body: impl FnOnce() -> Result<(), Trouble>) -> Code {
    let trouble = match behind_the_wall(body) {
        Ok(Ok(())) => return COSCATTER_OK,
        Ok(Err(trouble)) => trouble,
        Err(panic) => {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
            Trouble::plain(COSCATTER_INTERNAL, &format!("a bug in coscatter, please report it: {text}"))
        }
    };
    let message = &trouble.message.as_bytes()[..trouble.message.floor_char_boundary(MESSAGE_BYTES - 1)];
    LAST_MESSAGE.with_borrow_mut(|last| {
        last[..message.len()].copy_from_slice(message);
        last[message.len()] = 0;
    });
    LAST_FAILURE.set(trouble.failure);
    trouble.failure.status
}

/// Drops a handle behind the wall.
pub(crate) fn free<T>(handle: Option<Box<T>>) {
    let _ = behind_the_wall(|| drop(handle));
}

/// Catches a panic, and puts off a `pthread_cancel`, whose unwinding through Rust's frames would abort the process.
fn behind_the_wall<T>(body: impl FnOnce() -> T) -> std::thread::Result<T> {
    // The crate libc lacks both on Linux.
    const PTHREAD_CANCEL_DISABLE: c_int = 1;
    unsafe extern "C" {
        safe fn pthread_setcancelstate(state: c_int, before: &mut c_int) -> c_int;
    }
    let mut callers = PTHREAD_CANCEL_DISABLE;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut callers);
    let outcome = catch_unwind(AssertUnwindSafe(body));
    pthread_setcancelstate(callers, &mut 0);
    outcome
}

/// This thread's last error in words: what happened, where, and what to do.
/// Never NULL. The text is valid until this thread's next error.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_last_error() -> *const c_char {
    match LAST_FAILURE.get().status {
        COSCATTER_OK => c"no error".as_ptr(),
        _ => LAST_MESSAGE.with(|last| last.as_ptr().cast_const().cast()),
    }
}

/// This thread's last error in numbers.
#[unsafe(no_mangle)]
pub extern "C" fn coscatter_last_failure(failure: Option<&mut MaybeUninit<Failure>>) -> Code {
    guard(|| {
        given(failure, "failure")?.write(LAST_FAILURE.get());
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_becomes_a_status_with_its_message() {
        assert_eq!(guard(|| panic!("cell {} is odd", 17)), COSCATTER_INTERNAL);
        // SAFETY: it is a C string until this thread's next error.
        let message = unsafe { std::ffi::CStr::from_ptr(coscatter_last_error()) };
        assert!(message.to_string_lossy().ends_with("cell 17 is odd"));
    }
}
