//! The guest's users and groups, read from its files. The C library is not asked: Roost brings
//! its own, which may not fit the image's plug-ins.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

/// Who a request acts for, or a command runs as.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields are those of `/etc/passwd` and `/etc/group`")]
pub struct User {
    pub name: String,
    pub uid: u32,
    pub gid: u32,
    pub groups: Vec<u32>,
    pub home: PathBuf,
    pub shell: String,
}

impl User {
    /// `path` as this user would mean it.
    pub fn resolve(&self, path: impl AsRef<Path>) -> PathBuf {
        let path = path.as_ref();
        self.home.join(path.strip_prefix("~").unwrap_or(path)).components().collect()
    }

    /// The variables that its commands start with.
    pub fn environment(&self) -> [(&'static str, &OsStr); 6] {
        [
            ("PATH", crate::SEARCH_PATH.as_ref()),
            ("HOME", self.home.as_ref()),
            ("SHELL", self.shell.as_ref()),
            ("USER", self.name.as_ref()),
            ("LOGNAME", self.name.as_ref()),
            ("LANG", "C.UTF-8".as_ref()),
        ]
    }
}

/// `/etc/passwd` and `/etc/group`, at one moment.
pub struct Accounts {
    passwd: String,
    group: String,
}

/// The lines of either file: a name, a number, and the fields after it.
fn lines(file: &str) -> impl Iterator<Item = (&str, u32, Vec<&str>)> {
    file.lines().filter_map(|line| {
        let mut fields = line.split(':');
        Some((fields.next()?, fields.nth(1)?.parse().ok()?, fields.collect()))
    })
}

fn name_in(file: &str, id: u32) -> String {
    let line = lines(file).find(|(_, number, _)| *number == id);
    line.map_or_else(|| id.to_string(), |(name, ..)| name.to_owned())
}

impl Accounts {
    /// Reads both. A file that cannot be read counts as empty.
    pub fn read() -> Self {
        let read = |path| String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).into();
        Self { passwd: read("/etc/passwd"), group: read("/etc/group") }
    }

    /// The user of this name, or the usual one. There is always a root.
    pub fn user(&self, name: Option<&str>) -> Option<User> {
        match (self.find(name.unwrap_or(crate::USER)), name) {
            (Some(user), _) => Some(user),
            (None, None | Some("root")) => Some(self.find("root").unwrap_or_else(|| User {
                name: "root".into(),
                uid: 0,
                gid: 0,
                groups: Vec::new(),
                home: "/".into(),
                shell: "/bin/sh".into(),
            })),
            (None, Some(_)) => None,
        }
    }

    fn find(&self, wanted: &str) -> Option<User> {
        let (name, uid, rest) = lines(&self.passwd).find(|(name, ..)| *name == wanted)?;
        let [gid, _, home, shell] = rest[..] else { return None };
        let is_member = |rest: &[&str]| rest.iter().flat_map(|s| s.split(',')).any(|m| m == name);
        let groups = lines(&self.group).filter(|(.., rest)| is_member(rest)).map(|(_, id, _)| id);
        let (gid, groups) = (gid.parse().ok()?, groups.collect());
        Some(User { name: name.into(), uid, gid, groups, home: home.into(), shell: shell.into() })
    }

    /// The name of a user, or else its number.
    pub fn user_name(&self, uid: u32) -> String {
        name_in(&self.passwd, uid)
    }

    /// The name of a group, or else its number.
    pub fn group_name(&self, gid: u32) -> String {
        name_in(&self.group, gid)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_user_has_groups_and_a_home_that_paths_start_from() {
        let accounts = Accounts {
            passwd: "junk\nuser:x:1000:100::/home/user:/bin/bash\n".into(),
            group: "sudo:x:27:other,user\nusers:x:100:\nelse:x:5:username\n".into(),
        };
        let user = accounts.user(None).unwrap();
        assert_eq!((user.uid, user.gid, &user.groups[..]), (1000, 100, &[27][..]));
        for (path, meant) in [("", "/home/user"), ("~/a", "/home/user/a"), ("/b/./c/", "/b/c")] {
            assert_eq!(user.resolve(path).to_str(), Some(meant));
        }
        assert_eq!(accounts.user(Some("nobody")), None);
    }

    proptest! {
        #[test]
        fn there_is_a_root_whatever_the_files_hold(passwd in "(root|:|0|\n|.){0,40}", group: String) {
            let accounts = Accounts { passwd, group };
            prop_assert_eq!(accounts.user(Some("root")).unwrap().name, "root");
        }
    }
}
