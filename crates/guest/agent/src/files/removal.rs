//! Removing a file or a tree. A refusal has removed nothing, and any other failure is `internal`.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use roost_init::accounts::User;

use super::{at, mounts};
use crate::protocol::filesystem::{At, exactly};
use crate::protocol::{Code, Empty, RpcError};

/// Removes a file, or a directory and all that it holds. What is not there is no error.
pub fn remove(user: &User, At { path, raw, .. }: At) -> Result<Empty, RpcError> {
    // An empty path would mean the user's home, and is far more likely to be a slip.
    if path.is_empty() {
        return Err(Code::InvalidArgument.because("the path to remove is empty"));
    }
    let path = user.resolve(exactly(&path, &raw));
    match path.symlink_metadata() {
        Ok(metadata) if metadata.is_dir() => remove_tree(&path)?,
        Err(error) if error.kind() == ErrorKind::NotFound => check_not_misspelt(&path)?,
        _ => one_step(&path, fs::remove_file(&path))?,
    }
    Ok(Empty {})
}

/// Hosts take only `invalid_argument` for a refusal, since an older agent gives the other codes midway too.
fn one_step(path: &Path, outcome: io::Result<()>) -> Result<(), RpcError> {
    match outcome.map_err(at(path)) {
        Err(error) if error.code == Code::Internal => Err(error),
        Err(error) if error.code != Code::NotFound => Err(Code::InvalidArgument.because(error)),
        _ => Ok(()),
    }
}

fn remove_tree(path: &Path) -> Result<(), RpcError> {
    // The kernel would say of such a path only that it is not empty, even once it had been emptied.
    if path.file_name().is_none() {
        return Err(
            Code::InvalidArgument.because("the path must end in the name of what to remove")
        );
    }
    mounts::check_removable(path)?;
    // Whatever forbids the last step, such as a read-only disk, shows before the first.
    match fs::remove_dir(path) {
        Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {}
        removed => return one_step(path, removed),
    }
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(Code::Internal
                .because(format!("{} may be partly deleted: {error}", path.display())))
        }
        _ => Ok(()),
    }
}

/// A listing has U+FFFD for what is not UTF-8. A file is not gone because such a path misses it.
fn check_not_misspelt(path: &Path) -> Result<(), RpcError> {
    let missing = path.ancestors().take_while(|it| it.symlink_metadata().is_err()).last();
    let Some((parent, name)) = missing.and_then(|it| it.parent().zip(it.file_name()?.to_str()))
    else {
        return Ok(());
    };
    let others = || fs::read_dir(parent).into_iter().flatten().flatten();
    if name.contains(char::REPLACEMENT_CHARACTER)
        && others().any(|it| it.file_name().to_string_lossy() == name)
    {
        let why = format!("the name {name} is not UTF-8, so delete it with a command");
        return Err(Code::InvalidArgument.because(why));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::ffi::OsStr;
    use std::os::unix::ffi::OsStrExt;

    use super::*;
    use crate::files::tests::Home;

    fn outcome(home: &Home, path: &str) -> Result<Empty, Code> {
        remove(&home.user(), At { path: path.into(), ..At::default() }).map_err(|it| it.code)
    }

    #[test]
    fn a_removal_that_is_refused_has_removed_nothing() {
        let home = Home::new();
        fs::create_dir_all(home.path("a/b")).unwrap();
        assert_eq!(outcome(&home, "a/b/.."), Err(Code::InvalidArgument));
        assert!(home.path("a/b").exists());
        assert_eq!([outcome(&home, "a"), outcome(&home, "a")], [Ok(Empty {}); 2]);
        assert!(!home.path("a").exists());
    }

    #[test]
    fn a_file_whose_name_is_not_utf8_is_not_said_to_be_gone() {
        let home = Home::new();
        fs::create_dir(home.path("").join(OsStr::from_bytes(b"caf\xe9"))).unwrap();
        for path in ["caf\u{fffd}", "caf\u{fffd}/menu"] {
            assert_eq!(outcome(&home, path), Err(Code::InvalidArgument));
        }
        assert_eq!(outcome(&home, "th\u{fffd}"), Ok(Empty {}));
    }
}
