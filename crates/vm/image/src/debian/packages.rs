//! Which packages a built image has.

use roost_types::Name;

/// The template that E2B's `run_code` asks for. An image of this name gets the server for that.
pub const INTERPRETER: &str = "code-interpreter-v1";

const MINIMAL_PACKAGES: &str = "ca-certificates,curl,e2fsprogs,git,less,mount,procps,python3,sudo";
const CODING_PACKAGES: &str = "file,g++,gcc,iproute2,jq,kmod,make,netbase,nodejs,npm,\
    openssh-client,patch,python-is-python3,python3-dev,python3-pip,python3-venv,ripgrep,rsync,\
    unzip,wget,xz-utils";
const INTERPRETER_PACKAGES: &str = "python3-bs4,python3-ipykernel,python3-jupyter-client,\
    python3-matplotlib,python3-openpyxl,python3-pandas,python3-pil,python3-requests,python3-scipy,\
    python3-tornado";

/// A machine is as good as a virtual environment, and agents expect a plain `pip install` to work.
const ALLOW_PIP: &str = r#"printf '[global]\nbreak-system-packages = true\n' >"$1/etc/pip.conf""#;
/// `npm install -g` needs no root either, and root's still serves every account. Only Debian's npm reads this
/// file: a prefix in `~/.npmrc` or in the environment would stop nvm.
const ALLOW_NPM: &str = r#"echo 'prefix=${HOME}/.npm-global' >"$1/etc/npmrc" && ln -s /usr/local "$1/root/.npm-global""#;
const SERVER_DIRECTORY: &str = "usr/lib/python3/dist-packages/roost_interpreter";
const SERVER: [(&str, &str); 5] = [
    ("__init__.py", include_str!("roost_interpreter/__init__.py")),
    ("__main__.py", include_str!("roost_interpreter/__main__.py")),
    ("context.py", include_str!("roost_interpreter/context.py")),
    ("kernel.py", include_str!("roost_interpreter/kernel.py")),
    ("server.py", include_str!("roost_interpreter/server.py")),
];
/// Linux allows 255, with what is put around it.
const MAX_NAME_BYTES: usize = 200;

/// The flags that say what a built image has.
#[derive(clap::Args)]
pub struct Packages {
    /// More packages
    #[arg(long = "packages", env = "ROOST_PACKAGES", value_name = "NAME", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["file", "context"])]
    more: Vec<String>,
    /// Leave out Node.js, pip, the compilers and the other tools: keep bash, python3, git, curl and
    /// sudo
    #[arg(long, env = "ROOST_MINIMAL")]
    minimal: bool,
}

impl Packages {
    /// The options with which mmdebstrap installs them for `image`.
    pub(super) fn options(&self, image: &Name) -> Vec<String> {
        let (mut packages, mut hooks) = (vec![MINIMAL_PACKAGES], vec![ALLOW_PIP.to_owned()]);
        let has_npm = !self.minimal || self.more.iter().any(|it| it == "npm");
        hooks.extend(has_npm.then(|| ALLOW_NPM.to_owned()));
        packages.extend((!self.minimal).then_some(CODING_PACKAGES));
        packages.extend(self.more.iter().map(String::as_str));
        if image.as_str() == INTERPRETER {
            packages.push(INTERPRETER_PACKAGES);
            hooks.push(include_str!("interpreter.sh").into());
            hooks.extend(SERVER.map(|(name, text)| {
                format!("cat >\"$1/{SERVER_DIRECTORY}/{name}\" <<'END'\n{text}END\n")
            }));
        }
        let hooks = hooks.iter().map(|hook| format!("--customize-hook={hook}"));
        hooks.chain([format!("--include={}", packages.join(","))]).collect()
    }

    /// Names the root filesystem of `image`, whose list of packages may be too long for a file's name.
    pub(super) fn archive_name(&self, image: &Name) -> String {
        let mut parts = vec![if self.minimal { "minimal" } else { "root" }];
        parts.extend((image.as_str() == INTERPRETER).then_some(INTERPRETER));
        parts.extend(self.more.iter().map(String::as_str));
        let name = parts.join("+").replace('/', "_");
        if name.len() <= MAX_NAME_BYTES {
            name
        } else {
            format!("root-{}", blake3::hash(name.as_bytes()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_list_of_packages_gives_a_name_of_its_own_that_a_file_can_have() {
        let folder = tempfile::tempdir().unwrap();
        for count in 0..50 {
            for (image, minimal) in [("base", false), ("base", true), (INTERPRETER, false)] {
                let more = (0..count).map(|number| format!("library{number}")).collect();
                let name = Packages { more, minimal }.archive_name(&image.parse().unwrap());
                let name = format!("{}-{name}.tar", super::super::SUITE);
                std::fs::File::create_new(folder.path().join(name)).unwrap();
            }
        }
    }
}
