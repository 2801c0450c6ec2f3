//! Changes the lines of `user` in the files of accounts, and keeps the others as they are.

use std::path::Path;
use std::{fs, io};

use roost_init::USER;
use serde::{Deserialize, Serialize};

use super::claims::Claim;

pub const HOME: &str = "/home/user";
const FILES: [&str; 4] = ["passwd", "shadow", "group", "gshadow"];
/// Init writes this line. Every other maker of accounts puts a date in it.
const ROOSTS_SHADOW: &[u8] = b"user:*:::::::";
const FIRST_ID: u32 = 1000;
const ID: usize = 2;
const PRIMARY_GROUP: usize = 3;
const DIRECTORY: usize = 5;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Line(Vec<Vec<u8>>);

impl Line {
    fn parse(line: &[u8]) -> Self {
        Self(line.split(|&it| it == b':').map(Into::into).collect())
    }

    fn is_users(&self) -> bool {
        self.0[0] == USER.as_bytes()
    }

    fn number(&self, field: usize) -> Option<u32> {
        str::from_utf8(self.0.get(field)?).ok()?.parse().ok()
    }
}

#[derive(Clone, PartialEq)]
struct Table(Vec<Line>);

impl Table {
    fn read(path: &Path) -> Self {
        let bytes = fs::read(path).unwrap_or_default();
        Self(bytes.split(|&it| it == b'\n').filter(|it| !it.is_empty()).map(Line::parse).collect())
    }

    /// It stays the same file, which the program that is held may have open.
    fn write(&self, path: &Path) -> io::Result<()> {
        let lines = self.0.iter().flat_map(|line| [line.0.join(&b':'), b"\n".into()]);
        fs::write(path, Vec::from_iter(lines.flatten()))
    }

    fn users(&self) -> Option<&Line> {
        self.0.iter().find(|it| it.is_users())
    }

    fn number(&self, field: usize) -> Option<u32> {
        self.users()?.number(field)
    }

    fn set(&mut self, field: usize, number: u32) {
        let lines = self.0.iter_mut().filter(|it| it.is_users());
        lines.filter_map(|it| it.0.get_mut(field)).for_each(|it| *it = number.to_string().into());
    }

    fn remove(&mut self) {
        self.0.retain(|it| !it.is_users());
    }

    fn has(&self, id: u32) -> bool {
        self.0.iter().any(|it| it.number(ID) == Some(id))
    }

    /// Puts `line` back if none has taken its place, with the number `free` if its own is taken.
    fn restore(&mut self, line: &Line, free: u32) {
        if self.users().is_none() {
            let id = line.number(ID).filter(|&it| !self.has(it)).unwrap_or(free);
            self.0.push(line.clone());
            self.set(ID, id);
        }
    }
}

/// The lines that `user` had before it gave way.
#[derive(Serialize, Deserialize)]
pub struct Original {
    user: Line,
    group: Option<Line>,
}

#[derive(Clone, PartialEq)]
pub struct Accounts {
    passwd: Table,
    shadow: Table,
    group: Table,
    gshadow: Table,
}

impl Accounts {
    pub fn read(etc: &Path) -> Self {
        let [passwd, shadow, group, gshadow] = FILES.map(|name| Table::read(&etc.join(name)));
        Self { passwd, shadow, group, gshadow }
    }

    fn tables(&self) -> [&Table; 4] {
        [&self.passwd, &self.shadow, &self.group, &self.gshadow]
    }

    pub fn write(&self, etc: &Path, before: &Self) -> io::Result<()> {
        let files = FILES.into_iter().zip(self.tables()).zip(before.tables());
        let mut changed = files.filter(|((_, new), old)| new != old);
        changed.try_for_each(|((name, new), _)| new.write(&etc.join(name)))
    }

    /// There is none if `user` is the image's or the recipe's own account, which Docker has too.
    pub fn original(&self) -> Option<Original> {
        let (user, group) = (self.passwd.users()?.clone(), self.group.users().cloned());
        (*self.shadow.users()? == Line::parse(ROOSTS_SHADOW)).then_some(Original { user, group })
    }

    pub fn ids(&self) -> Option<(u32, u32)> {
        self.passwd.number(ID).zip(self.passwd.number(PRIMARY_GROUP))
    }

    pub fn has_user(&self, uid: u32) -> bool {
        self.passwd.has(uid)
    }

    pub fn lives_at_home(&self) -> bool {
        self.passwd
            .users()
            .and_then(|it| it.0.get(DIRECTORY))
            .is_some_and(|it| it == HOME.as_bytes())
    }

    fn free_id(&self, claim: &Claim) -> u32 {
        let is_taken = |id| self.passwd.has(id) || self.group.has(id);
        let is_free = |&id: &u32| !is_taken(id) && ![claim.uid, claim.gid].contains(&Some(id));
        (FIRST_ID..u32::MAX).find(is_free).unwrap_or(FIRST_ID)
    }

    /// Frees what is claimed, and no more.
    pub fn give_way(&mut self, claim: &Claim) {
        let (Some((uid, gid)), free) = (self.ids(), self.free_id(claim)) else { return };
        if self.group.number(ID) == Some(gid) {
            if claim.groups_name {
                self.group.remove();
                self.gshadow.remove();
            } else if claim.gid == Some(gid) {
                self.group.set(ID, free);
                let members = self.passwd.0.iter_mut();
                for member in members.filter(|it| it.number(PRIMARY_GROUP) == Some(gid)) {
                    member.0[PRIMARY_GROUP] = free.to_string().into();
                }
            }
        }
        if claim.users_name {
            self.passwd.remove();
            self.shadow.remove();
        } else if claim.uid == Some(uid) {
            // Its group may have moved already.
            let of_group = self.group.number(ID).filter(|&it| it >= FIRST_ID && !self.has_user(it));
            self.passwd.set(ID, of_group.unwrap_or(free));
        }
    }

    /// Sees to it that there is a `user` again, with a group.
    pub fn mend(&mut self, original: &Original) {
        let free = self.free_id(&Claim::default());
        if self.passwd.users().is_none() {
            self.passwd.restore(&original.user, free);
            self.shadow.0.push(Line::parse(ROOSTS_SHADOW));
        }
        if let Some(group) = &original.group
            && self.original().is_some()
            && self.passwd.number(PRIMARY_GROUP) == group.number(ID)
        {
            self.group.restore(group, free);
            self.passwd.set(PRIMARY_GROUP, self.group.number(ID).unwrap_or(free));
        }
    }
}
