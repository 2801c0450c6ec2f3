//! The guests' kernel that a package of Roost brings along, so that nobody need download one.

use std::path::Path;
use std::{env, fs};

use anyhow::Context;
use roost_qemu::Boot;

use crate::debian::Debian;
use crate::tools::Progress;

/// Relative to the program's own folder, so that a `roost` never takes another release's kernel.
const FOLDER: &str = "../lib/roost/kernel";
const FILES: [&str; 3] = ["vmlinuz", "initrd", "supplies.tar.gz"];

/// Fetches Debian's kernel, and leaves it in `folder` as a package is to have it.
pub async fn fetch_kernel(
    folder: &Path,
    mirror: Option<&str>,
    downloads: Option<&Path>,
) -> anyhow::Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    let scratch = tempfile::Builder::new().prefix("roost-kernel-").tempdir()?;
    let downloads = downloads.unwrap_or(scratch.path());
    write(folder, &Debian { mirror, downloads, progress: &Progress::default() }.boot().await?)
}

/// The kernel that was installed with this program, if one was.
pub(crate) fn installed() -> anyhow::Result<Option<Boot>> {
    read(&env::current_exe()?.with_file_name(FOLDER))
}

fn write(folder: &Path, boot: &Boot) -> anyhow::Result<()> {
    for (name, bytes) in FILES.into_iter().zip([&boot.kernel, &boot.initrd, &boot.supplies]) {
        let file = folder.join(name);
        fs::write(&file, bytes).with_context(|| format!("cannot write {}", file.display()))?;
    }
    Ok(())
}

/// The kernel in `folder`, unless there is no such folder.
pub(crate) fn read(folder: &Path) -> anyhow::Result<Option<Boot>> {
    if !folder.exists() {
        return Ok(None);
    }
    let [kernel, initrd, supplies] = FILES.map(|name| {
        let file = folder.join(name);
        let why = || format!("cannot read {}, which is part of the guests' kernel", file.display());
        fs::read(&file).map(Into::into).with_context(why)
    });
    Ok(Some(Boot { kernel: kernel?, initrd: initrd?, supplies: supplies?, ..Boot::default() }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kernel_is_read_back_whole_or_the_missing_file_is_named() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        assert!(read(&folder.join("absent")).unwrap().is_none());

        let boot = Boot {
            kernel: "k".into(),
            initrd: "i".into(),
            supplies: "s".into(),
            ..Boot::default()
        };
        write(folder, &boot).unwrap();
        assert_eq!(read(folder).unwrap().unwrap().to_pages(), boot.to_pages());

        fs::remove_file(folder.join("initrd")).unwrap();
        assert!(read(folder).err().unwrap().to_string().contains("initrd"));
    }
}
