//! What a container image says of the programs that run in it: its `ENV`, `WORKDIR`, `USER`,
//! `ENTRYPOINT` and `CMD`.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use roost_types::Pairs;
use serde::{Deserialize, Serialize};

use crate::accounts::{OWN_PROGRAMS, User};

/// The file in [`HOME`](crate::HOME) that holds the [`Defaults`], as JSON. Later releases
/// read it too, so each new field needs a default.
pub const FILE: &str = "defaults.json";
/// The variable that brings a command's own `PATH` past `/etc/profile`, in place of the image's.
pub const OWN_PATH: &str = "ROOST_PATH";
/// It sorts first, so that the image's own scripts add to the `PATH` that it sets.
pub(crate) const PROFILE_SCRIPT: &str = "/etc/profile.d/00-roost-path.sh";

/// What commands and the service get, unless they ask for something else.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Defaults {
    /// Variables, which replace those of the account.
    pub environment: Pairs,
    /// Where to start, in place of the account's home.
    pub directory: Option<PathBuf>,
    /// `USER` or `USER:GROUP`, each a name or a number.
    pub user: Option<String>,
    /// The start of the command that the image was made to run.
    pub entrypoint: Vec<String>,
    /// The rest of it, which is the image's `CMD`.
    pub command: Vec<String>,
    /// Its `SHELL`, for the Dockerfiles that are built on it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shell: Vec<String>,
    /// Whether it has an `ONBUILD` for those.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_triggers: bool,
    /// The directories that its `VOLUME`s name. As in Docker, a build's steps do not find them made.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub volumes: BTreeSet<String>,
    /// The number of its `STOPSIGNAL`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stop_signal: Option<i32>,
}

impl Defaults {
    /// This guest's. An image that was made from a plain filesystem has none.
    pub fn read() -> Self {
        let json = fs::read(Path::new(crate::HOME).join(FILE)).ok();
        json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }

    /// Gives this guest other defaults, and has its boots keep what is in `/run`. That is how a
    /// build's machine becomes an image.
    pub fn replace(json: &OsStr) -> anyhow::Result<()> {
        let json = json.as_encoded_bytes();
        let defaults: Self = serde_json::from_slice(json).context("those are no defaults")?;
        defaults.make_directory()?;
        defaults.keep_path()?;
        crate::run_directory::keep().context("cannot keep the directories in /run")?;
        // The agent may be reading the file.
        let file = Path::new(crate::HOME).join(FILE);
        let staged = file.with_extension("new");
        Ok(fs::write(&staged, json).and_then(|()| fs::rename(staged, file))?)
    }

    /// Becomes the image's own program, or says why not. As in `docker run`, any `arguments` replace
    /// its `CMD`.
    pub fn exec_entrypoint(self, mut arguments: Vec<OsString>) -> anyhow::Error {
        if arguments.is_empty() {
            arguments.extend(self.command.into_iter().map(OsString::from));
        }
        let mut words = self.entrypoint.into_iter().map(OsString::from).chain(arguments);
        let Some(program) = words.next() else {
            return anyhow::anyhow!("the image has no ENTRYPOINT and no CMD");
        };
        let error = std::process::Command::new(&program).args(words).exec();
        anyhow::Error::from(error).context(format!("cannot run {}", program.display()))
    }

    /// Where a program of `user` starts. Many accounts, such as `nobody`, have no home.
    pub fn directory_for<'a>(&'a self, user: &'a User) -> &'a Path {
        match &self.directory {
            Some(directory) => directory,
            None if user.home.is_dir() => &user.home,
            None => Path::new("/"),
        }
    }

    /// Makes the directory, as Docker would.
    pub(crate) fn make_directory(&self) -> anyhow::Result<()> {
        let made = self.directory.iter().try_for_each(fs::create_dir_all);
        made.context("cannot make the image's WORKDIR")
    }

    /// Keeps the `PATH` in login shells, where `/etc/profile` replaces it.
    pub(crate) fn keep_path(&self) -> anyhow::Result<()> {
        let script = profile_script(self.environment.get("PATH").map(String::as_str));
        if fs::read(PROFILE_SCRIPT).is_ok_and(|it| it == script.as_bytes()) {
            return Ok(());
        }
        // A full disk must not leave half of it.
        let staged = Path::new(PROFILE_SCRIPT).with_extension("new");
        fs::create_dir_all("/etc/profile.d")
            .and_then(|()| fs::write(&staged, script))
            .and_then(|()| fs::rename(&staged, PROFILE_SCRIPT))
            .context("cannot keep the PATH for login shells")
    }
}

fn profile_script(images_path: Option<&str>) -> String {
    let images = images_path.map(|path| format!("PATH='{}'\n", path.replace('\'', r"'\''")));
    let own = OWN_PROGRAMS.map(|it| format!("$HOME/{it}")).join(":");
    let both = if images.is_some() { format!("$PATH:{own}") } else { format!("{own}:$PATH") };
    let own = format!("case $HOME in /home/*) PATH={both} ;; esac\n");
    format!("{}{own}PATH=${{{OWN_PATH}:-$PATH}}\nexport PATH\n", images.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_starts_in_the_workdir_or_else_at_home_or_else_at_the_root() {
        let start = |directory: Option<&str>, home: &str| {
            let passwd = format!("user:x:5:6::{home}:/bin/sh");
            let user = crate::accounts::Accounts::new(passwd, String::new(), None).user(None);
            let defaults = Defaults { directory: directory.map(Into::into), ..Defaults::default() };
            defaults.directory_for(&user.unwrap()).display().to_string()
        };
        assert_eq!(start(Some("/srv"), "/etc"), "/srv");
        assert_eq!(start(None, "/etc"), "/etc");
        assert_eq!(start(None, "/proc/nonexistent"), "/");
    }

    #[test]
    fn a_login_shell_gets_the_images_path_as_plain_text() {
        let path = "/it's here:$(echo no):`echo no`\n\\:\"";
        let script = format!("{}printf %s \"$PATH\"", profile_script(Some(path)));
        let mut shell = std::process::Command::new("/bin/sh");
        assert_eq!(
            shell.args(["-c", &script]).env_clear().output().unwrap().stdout,
            path.as_bytes()
        );
    }
}
