//! The guest's users and groups, read from its files. The C library is not asked: Roost brings
//! its own, which may not fit the image's plug-ins.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use crate::defaults::Defaults;

const FIRST_USER_ID: u32 = 1000;
/// Where pip and npm put the programs of an account whose home is under `/home`.
pub(crate) const OWN_PROGRAMS: [&str; 2] = [".local/bin", ".npm-global/bin"];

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
    pub fn environment(&self) -> [(&'static str, OsString); 6] {
        let own = OWN_PROGRAMS.iter().filter(|_| self.home.starts_with("/home"));
        let own = String::from_iter(own.map(|it| format!("{}:", self.home.join(it).display())));
        [
            ("PATH", (own + crate::SEARCH_PATH).into()),
            ("HOME", self.home.clone().into()),
            ("SHELL", self.shell.clone().into()),
            ("USER", self.name.clone().into()),
            ("LOGNAME", self.name.clone().into()),
            ("LANG", "C.UTF-8".into()),
        ]
    }
}

/// `/etc/passwd` and `/etc/group`, at one moment.
pub struct Accounts {
    passwd: String,
    group: String,
    /// The image's `USER`.
    usual: Option<String>,
}

/// The lines of either file: a name, a number, and the fields after it.
fn lines(file: &str) -> impl Iterator<Item = (&str, u32, Vec<&str>)> {
    file.lines().filter_map(|line| {
        let mut fields = line.split(':');
        Some((fields.next()?, fields.nth(1)?.parse().ok()?, fields.collect()))
    })
}

/// What a file says, if it is there. Names in it may be in any encoding.
fn read_text(path: impl AsRef<Path>) -> String {
    String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).into_owned()
}

/// A user that `/etc/passwd` does not have.
fn unlisted(name: &str, uid: u32) -> User {
    let (home, shell) = ("/".into(), "/bin/sh".into());
    User { name: name.into(), uid, gid: 0, groups: Vec::new(), home, shell }
}

fn name_in(file: &str, id: u32) -> String {
    let line = lines(file).find(|(_, number, _)| *number == id);
    line.map_or_else(|| id.to_string(), |(name, ..)| name.to_owned())
}

impl Accounts {
    /// From the texts of both files, and the image's `USER` if it has one.
    pub fn new(passwd: String, group: String, usual: Option<String>) -> Self {
        Self { passwd, group, usual }
    }

    /// Reads both. A file that cannot be read counts as empty.
    pub fn read() -> Self {
        Self::new(read_text("/etc/passwd"), read_text("/etc/group"), Defaults::read().user)
    }

    /// The user of this name, or the usual one. There is always a root.
    pub fn user(&self, name: Option<&str>) -> Option<User> {
        match (name, &self.usual) {
            (Some("root"), _) => Some(self.find("root").unwrap_or_else(|| unlisted("root", 0))),
            (Some(name), _) => self.find(name),
            (None, Some(usual)) => self.as_in_docker(usual),
            (None, None) => self.find(crate::USER).or_else(|| self.user(Some("root"))),
        }
    }

    /// `USER` or `USER:GROUP`. A number needs no account, and a group replaces all the user's own.
    pub(crate) fn as_in_docker(&self, text: &str) -> Option<User> {
        let (user, group) = text.split_once(':').unwrap_or((text, ""));
        let user = match user.parse() {
            Ok(uid) => self.find(&self.user_name(uid)).unwrap_or_else(|| unlisted(user, uid)),
            Err(_) => self.user(Some(if user.is_empty() { "root" } else { user }))?,
        };
        let named = || self.group_id(group);
        let user = match group {
            "" => user,
            _ => User { gid: group.parse().ok().or_else(named)?, groups: Vec::new(), ..user },
        };
        // To the kernel this number means "stay as you are", which is root.
        (user.uid != u32::MAX && user.gid != u32::MAX).then_some(user)
    }

    fn find(&self, wanted: &str) -> Option<User> {
        let (name, uid, rest) = lines(&self.passwd).find(|(name, ..)| *name == wanted)?;
        // As for `login`, a field that is empty or missing has its default.
        let field =
            |at: usize, default| *rest.get(at).filter(|it| !it.is_empty()).unwrap_or(&default);
        let (gid, home, shell) = (field(0, ""), field(2, "/"), field(3, "/bin/sh"));
        let is_member = |rest: &[&str]| rest.iter().flat_map(|s| s.split(',')).any(|m| m == name);
        let groups = lines(&self.group).filter(|(.., rest)| is_member(rest)).map(|(_, id, _)| id);
        let (gid, groups) = (gid.parse().ok()?, groups.collect());
        Some(User { name: name.into(), uid, gid, groups, home: home.into(), shell: shell.into() })
    }

    pub(crate) fn has_user(&self, name: &str) -> bool {
        lines(&self.passwd).any(|line| line.0 == name)
    }

    pub(crate) fn group_id(&self, name: &str) -> Option<u32> {
        lines(&self.group).find(|line| line.0 == name).map(|(_, id, _)| id)
    }

    /// The first number for a new account that is no user's and no group's.
    pub(crate) fn free_id(&self) -> u32 {
        let taken: BTreeSet<_> =
            lines(&self.passwd).chain(lines(&self.group)).map(|it| it.1).collect();
        (FIRST_USER_ID..).find(|id| !taken.contains(id)).unwrap_or(FIRST_USER_ID)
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
            usual: None,
        };
        let user = accounts.user(None).unwrap();
        assert_eq!((user.uid, user.gid, &user.groups[..]), (1000, 100, &[27][..]));
        for (path, meant) in [("", "/home/user"), ("~/a", "/home/user/a"), ("/b/./c/", "/b/c")] {
            assert_eq!(user.resolve(path).to_str(), Some(meant));
        }
        assert_eq!(accounts.user(Some("nobody")), None);
    }

    #[test]
    fn an_images_user_is_a_name_or_a_number_and_may_have_a_group() {
        let ids = |usual: &str, asked| {
            let (passwd, group) = ("app:x:5:6::/app:/bin/sh", "staff:x:50:\nwheel:x:10:app");
            let user = Accounts::new(passwd.into(), group.into(), Some(usual.into())).user(asked);
            user.map(|user| (user.uid, user.gid, user.groups))
        };
        for usual in ["app", "5", "app:"] {
            assert_eq!(ids(usual, None), Some((5, 6, vec![10])));
        }
        assert_eq!(ids("app:staff", None), Some((5, 50, vec![])));
        assert_eq!(ids("77", None), Some((77, 0, vec![])));
        assert_eq!(ids("77:88", None), Some((77, 88, vec![])));
        assert_eq!(ids("app", Some("root")), Some((0, 0, vec![])));
        for usual in ["nobody", "app:nobody", "4294967295", "5:4294967295"] {
            assert_eq!(ids(usual, None), None);
        }
    }

    #[test]
    fn accounts_are_read_though_a_name_is_not_in_utf_8_and_fields_are_missing() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, b"jose:x:1000:7:Jos\xe9::\r\nshort:x:1002:8").unwrap();
        let accounts = Accounts::new(read_text(&file), "staff:x:1001:".into(), None);
        for (name, gid) in [("jose", 7), ("short", 8)] {
            let user = accounts.user(Some(name)).unwrap();
            assert_eq!((user.gid, user.home.to_str(), &*user.shell), (gid, Some("/"), "/bin/sh"));
        }
        assert_eq!(accounts.free_id(), 1003);
    }

    proptest! {
        #[test]
        fn there_is_a_root_whatever_the_files_hold(passwd in "(root|:|0|\n|.){0,40}", group: String) {
            let accounts = Accounts::new(passwd, group, None);
            prop_assert_eq!(accounts.user(Some("root")).unwrap().name, "root");
        }
    }
}
