//! A Dockerfile or a `.dockerignore`, as an editor or a shell has saved it.

use std::io::Read;

use anyhow::{Context, anyhow, ensure};

/// Reads UTF-8, or UTF-16 that has a byte order mark, as Windows PowerShell writes it.
pub fn read_text(mut file: impl Read) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let wide = |unit: fn([u8; 2]) -> u16| {
        let (pairs, rest) = bytes.as_chunks();
        let text = String::from_utf16(&Vec::from_iter(pairs.iter().copied().map(unit)));
        text.ok().filter(|_| rest.is_empty()).context("it is not sound UTF-16; save it as UTF-8")
    };
    let text = match bytes[..] {
        [0xff, 0xfe, ..] => wide(u16::from_le_bytes)?,
        [0xfe, 0xff, ..] => wide(u16::from_be_bytes)?,
        _ => String::from(str::from_utf8(&bytes).map_err(|error| {
            let line = bytes[..error.valid_up_to()].split(|&it| it == b'\n').count();
            anyhow!("line {line} is in another encoding; save it as UTF-8")
        })?),
    };
    clean(&text)
}

/// The same text without a byte order mark, and with lines that [`str::lines`] finds.
pub(super) fn clean(text: &str) -> anyhow::Result<String> {
    ensure!(!text.contains('\0'), "it has a zero byte; save it as UTF-8");
    let text = text.trim_start_matches('\u{feff}');
    Ok(if text.contains('\n') { text.into() } else { text.replace('\r', "\n") })
}
