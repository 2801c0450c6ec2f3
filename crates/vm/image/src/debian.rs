//! What comes from Debian: the kernel of every image, and the root filesystem of a built one.

mod packages;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Context;
use roost_init::HOME;
use roost_init::programs::INIT;
use roost_init::protocol::{KERNEL_STARTED, MODULES};
use roost_qemu::Boot;
use roost_types::Name;

pub use self::packages::{INTERPRETER, Packages};
use crate::tools::{Progress, run, tool};

const SUITE: &str = "bookworm";
const BOOT_PACKAGES: &str =
    "bash-static,busybox-static,e2fsprogs,kmod,linux-image-cloud-amd64,xz-utils";
/// What `supplies.sh` leaves among those packages' files.
const SUPPLIES: &str = "supplies.tar.gz";
const WITHOUT_ROOT: &str =
    "without root, this needs the package uidmap and a range in /etc/subuid and /etc/subgid";
const UNWANTED: [&str; 3] = ["doc", "locale", "man"];

pub struct Debian<'a> {
    pub mirror: Option<&'a str>,
    pub downloads: &'a Path,
    pub progress: &'a Progress,
}

impl Debian<'_> {
    /// A tar file of the system that `image` is to have.
    pub async fn root_filesystem(
        &self,
        image: &Name,
        packages: &Packages,
    ) -> anyhow::Result<PathBuf> {
        let mut options = packages.options(image);
        options.push("--variant=apt".into());
        options.extend(UNWANTED.map(|it| format!("--dpkgopt=path-exclude=/usr/share/{it}/*")));
        self.fetch(&packages.archive_name(image), &options, "Installing Debian's packages").await
    }

    /// The kernel, a RAM disk that takes it as far as Roost's init, and their supplies.
    pub async fn boot(&self) -> anyhow::Result<Boot> {
        let options = [
            "--variant=extract".into(),
            format!("--include={BOOT_PACKAGES}"),
            format!("--extract-hook={}", include_str!("debian/supplies.sh")),
        ];
        let archive = self.fetch("kernel", &options, "Fetching Debian's kernel").await?;
        let mut files = BTreeMap::new();
        for entry in tar::Archive::new(File::open(archive)?).entries_with_seek()? {
            let mut entry = entry?;
            let name = entry.path()?.file_name().unwrap_or_default().display().to_string();
            let name = match name.strip_suffix(".ko") {
                _ if !entry.header().entry_type().is_file() => continue,
                Some(module) if MODULES.contains(&module) => module,
                _ if name.starts_with("vmlinuz-") => "vmlinuz",
                _ if name == SUPPLIES => SUPPLIES,
                _ if entry.path()?.ends_with("bin/busybox") => "busybox",
                _ => continue,
            };
            entry.read_to_end(files.entry(name.to_owned()).or_default())?;
        }
        let mut take = |name| files.remove(name).with_context(|| format!("Debian has no {name}"));
        let mut contents = vec![("init", first_script().into_bytes())];
        for name in ["busybox"].into_iter().chain(MODULES) {
            contents.push((name, take(name)?));
        }
        let executable = |name| cpio::NewcBuilder::new(name).mode(0o100_755);
        let contents =
            contents.into_iter().map(|(name, it)| (executable(name), std::io::Cursor::new(it)));
        Ok(Boot {
            kernel: take("vmlinuz")?.into(),
            initrd: cpio::write_cpio(contents, Vec::new())?.into(),
            supplies: take(SUPPLIES)?.into(),
            ..Boot::default()
        })
    }

    async fn fetch(
        &self,
        name: &str,
        options: &[String],
        what: &'static str,
    ) -> anyhow::Result<PathBuf> {
        let archive = self.downloads.join(format!("{SUITE}-{name}.tar"));
        // An earlier Roost may have left a file of this name, which it made in another way.
        let mark = format!(".{HOME}/{}", blake3::hash(options.join("\0").as_bytes()));
        if !begins_with(&archive, &mark) {
            fs::create_dir_all(self.downloads)?;
            let partial = tempfile::Builder::new().suffix(".tar").tempfile_in(self.downloads)?;
            let mut command = tool("mmdebstrap");
            // Left to choose, it would fall back on `fakechroot`, which fails obscurely.
            let is_root = rustix::process::geteuid().is_root();
            let mode = if is_root { "--mode=root" } else { "--mode=unshare" };
            command.args(["--verbose", "--architectures=amd64", mode]).args(options);
            command.arg(format!(r#"--setup-hook=mkdir -p "$1/{mark}""#));
            command.arg(SUITE).arg(partial.path()).args(self.mirror);
            let ran = run(&mut command, &self.progress.step(what)).await;
            ran.context(if is_root { what.into() } else { format!("{what} ({WITHOUT_ROOT})") })?;
            partial.persist(&archive)?;
        }
        Ok(archive)
    }
}

/// Whether `path` is among the first members of a tar file. mmdebstrap sorts them by name.
fn begins_with(archive: &Path, path: &str) -> bool {
    let Ok(mut archive) = File::open(archive).map(tar::Archive::new) else { return false };
    let mut first = archive.entries_with_seek().into_iter().flatten().take(100).flatten();
    first.any(|member| member.path().is_ok_and(|it| it == Path::new(path)))
}

/// Only a host of format 6 runs this. Any later one puts its own init in its place.
fn first_script() -> String {
    let [early @ .., disks] = MODULES;
    let modules = early.join(" ");
    format!(
        "#!/busybox sh
set -e
for module in {modules}; do /busybox insmod /$module; done
/busybox mkdir -p /dev /root
/busybox mount -t devtmpfs dev /dev
echo '{KERNEL_STARTED}'
read -r line
/busybox insmod /{disks}
/busybox mount -t ext4 -o noatime,noinit_itable /dev/vda /root
exec /busybox switch_root /root {HOME}/{INIT}
"
    )
}
