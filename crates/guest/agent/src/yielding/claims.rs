//! What the arguments of a program that makes or changes an account ask for.

use roost_init::USER;

/// Each program, with those of its short options that take a value. They are shadow's, Debian's and BusyBox's.
const PROGRAMS: [(&str, &str); 6] = [
    ("useradd", "bcdefgGkKpPRsuZ"),
    ("usermod", "cdefgGlpPRsuvVwWZ"),
    ("adduser", "bcdefgGhkKpPRsuZ"),
    ("groupadd", "gKpPRU"),
    ("groupmod", "gnpPRU"),
    ("addgroup", "g"),
];
const LONG_WITH_VALUE: &str = "add-subgids add-subuids base-dir comment conf del-subgids del-subuids \
    expiredate firstgid firstuid gecos gid groups home home-dir inactive ingroup key lastgid lastuid \
    login new-name password prefix root selinux-range selinux-user shell skel uid users";

/// What must be free for a program to succeed.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    /// Whether it makes an account of the name `user`.
    pub users_name: bool,
    /// Whether it makes a group of that name.
    pub groups_name: bool,
}

#[derive(Default)]
struct Arguments<'a> {
    options: Vec<(&'a str, &'a str)>,
    names: Vec<&'a str>,
}

impl<'a> Arguments<'a> {
    fn parse(program: &str, short_with_value: &str, words: &[&'a str]) -> Option<Self> {
        let (mut this, mut words) = (Self::default(), words.iter().copied());
        let takes_value = |name: &str| LONG_WITH_VALUE.split(' ').any(|it| it == name);
        // Debian's programs take a long option after one dash too.
        let is_long = |it: &&str| {
            let is_word = it.len() > 2 && it.bytes().take(3).all(|it| it.is_ascii_lowercase());
            is_word && program.starts_with("add")
        };
        while let Some(word) = words.next() {
            let letters = word.strip_prefix('-');
            if let Some(long) = word.strip_prefix("--").or(letters.filter(is_long)) {
                this.options.push(match long.split_once('=') {
                    Some(pair) => pair,
                    None => (long, if takes_value(long) { words.next()? } else { "" }),
                });
            } else if let Some(mut letters) = letters {
                while let Some((letter, rest)) = letters.split_at_checked(1) {
                    let value;
                    (value, letters) = match (short_with_value.contains(letter), rest) {
                        (true, "") => (words.next()?, ""),
                        (true, _) => (rest, ""),
                        (false, _) => ("", rest),
                    };
                    this.options.push((letter, value));
                }
            } else {
                this.names.push(word);
            }
        }
        Some(this)
    }

    fn value(&self, spellings: &[&str]) -> Option<&'a str> {
        self.options.iter().rfind(|it| spellings.contains(&it.0)).map(|it| it.1)
    }
}

impl Claim {
    /// That of a process with these `words`, if it has one.
    pub fn of(words: &[&str]) -> Option<Self> {
        let name_of = |at: usize| words.get(at)?.rsplit('/').next();
        let at = match name_of(0)? {
            "perl" | "busybox" => 1 + words[1..].iter().position(|it| !it.starts_with('-'))?,
            _ => 0,
        };
        let (program, short) = PROGRAMS.into_iter().find(|it| Some(it.0) == name_of(at))?;
        let arguments = Arguments::parse(program, short, &words[at + 1..])?;
        let has = |spellings: &[&str]| arguments.value(spellings).is_some();
        let number = |spellings: &[&str]| {
            arguments.value(spellings).filter(|_| !has(&["o", "non-unique"]))?.parse::<u32>().ok()
        };
        // With two names, an account joins a group.
        let [name] = arguments.names[..] else { return None };
        if has(&["R", "root", "P", "prefix"]) || program == "groupadd" && has(&["f", "force"]) {
            return None;
        }
        let (uid, gid, is_user) = (number(&["u", "uid"]), number(&["g", "gid"]), name == USER);
        let renames = arguments.value(&["l", "login", "n", "new-name"]) == Some(USER);
        let of_group = Self { gid, groups_name: is_user, ..Self::default() };
        let of_user = |joins_a_group: bool| Self {
            uid,
            gid: uid.filter(|_| !joins_a_group),
            users_name: is_user,
            groups_name: is_user && !joins_a_group,
        };
        Some(match program {
            "usermod" | "groupmod" if is_user => return None,
            "usermod" => Self { uid, users_name: renames, ..Self::default() },
            "groupmod" => Self { gid, groups_name: renames, ..Self::default() },
            "useradd" => of_user(has(&["g", "gid", "N", "no-user-group"])),
            "adduser" if has(&["group"]) && !has(&["system"]) => of_group,
            // Debian and BusyBox give a system account no group of its own.
            "adduser" if has(&["S"]) || at > 0 && has(&["system"]) => of_user(!has(&["group"])),
            // To BusyBox, which needs one of these flags in a build, `-g` is a comment.
            "adduser" if has(&["D", "disabled-password"]) => of_user(has(&["G", "gid", "ingroup"])),
            "adduser" => of_user(has(&["g", "gid", "ingroup", "N", "no-user-group"])),
            _ => of_group,
        })
    }
}
