//! The signals that a `STOPSIGNAL` may name.

/// Linux numbers them from 1, in this order.
const NAMES: &str = "HUP INT QUIT ILL TRAP ABRT/IOT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT \
    CHLD/CLD CONT STOP TSTP TTIN TTOU URG XCPU XFSZ VTALRM PROF WINCH IO/POLL PWR SYS";
const FIRST_REAL_TIME: i32 = 34;
const LAST: i32 = 64;

/// The number of a signal that is given as in `SIGQUIT`, `quit`, `3` or `SIGRTMIN+3`.
pub fn signal_number(text: &str) -> Option<i32> {
    let text = text.to_ascii_uppercase();
    let name = text.strip_prefix("SIG").unwrap_or(&text);
    let offset = |text: &str| if text.is_empty() { Some(0) } else { text.parse::<i8>().ok() };
    let number = match name.split_at_checked(5) {
        Some(("RTMIN", rest)) => FIRST_REAL_TIME + i32::from(offset(rest)?),
        Some(("RTMAX", rest)) => LAST + i32::from(offset(rest)?),
        _ => {
            let mut numbered = (1..).zip(NAMES.split(' '));
            let named = numbered.find(|(_, names)| names.split('/').any(|it| it == name));
            named.map(|(number, _)| number).or(text.parse().ok())?
        }
    };
    (1..=LAST).contains(&number).then_some(number)
}
