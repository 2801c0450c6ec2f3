use std::path::Path;

use super::context::Context;
use super::*;

fn parsed(text: &str) -> anyhow::Result<Recipe> {
    parse(text, &Pairs::from([("GIVEN".into(), "a $b".into())]), None)
}

fn expanded(text: &str) -> anyhow::Result<String> {
    let values = [("a", "x.tar.gz"), ("empty", ""), ("path", "/usr/[a]*"), ("top", "/usr")];
    let lookup = |name: &str| values.iter().find(|it| it.0 == name).map(|it| it.1.into());
    let budget = &Budget::default();
    Lexer::new(text, '\\', budget).whole()?.expand(&lookup, budget)
}

#[test]
fn quotes_escapes_and_variables_are_read_as_in_docker() {
    for (text, expected) in [
        (r#"$a "$a" '$a' \$a "\"\n" $ $none."#, r#"x.tar.gz x.tar.gz $a $a "\n $ ."#),
        ("${none:-${a}} ${empty:-b} ${empty-b}. ${a:+c} ${none+c}.", "x.tar.gz b . c ."),
        (
            "${a#*.} ${a##*.} ${a%.*} ${a%%.*} ${a/./-} ${a//./}",
            "tar.gz gz x.tar x x-tar.gz xtargz",
        ),
        (
            r"${path//\//-} ${path/$top/opt} ${a//./\/} ${a/.//} ${a/.tar}",
            "-usr-[a]* opt/[a]* x/tar/gz x/tar.gz x.gz",
        ),
        (
            r"${path%\*} ${path%%\*} ${path%[a]?} ${path##**/} ${path/\*/b}",
            "/usr/[a] /usr/[a] /usr/ [a]* /usr/[a]b",
        ),
    ] {
        assert_eq!(expanded(text).unwrap(), expected);
    }
    for bad in ["'a", "\"a", "${a", "${}", "${a:1}", "${none:?}", &"${a:-".repeat(10_000)] {
        assert!(expanded(bad).is_err(), "{bad}");
    }
}

#[test]
fn a_run_keeps_its_here_documents_however_the_file_was_saved() {
    let text = "# syntax=x\nfrom base\nRUN a \\ \n  # no\n\n  b\nRUN cat <<-A >f && cat << 'B'\n\t$x\n\tA\n# y\nB\n\
                RUN <<E\nc\nE\nRUN echo $((1 << 2)) '<<E' <<<x\nRUN [ -f x ]";
    let expected = [
        "a   b",
        "cat <<-A >f && cat << 'B'\n$x\nA\n# y\nB",
        "c\n",
        "echo $((1 << 2)) '<<E' <<<x",
        "[ -f x ]",
    ];
    for text in [text.into(), format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"))] {
        let steps = parsed(&text).unwrap().stages.remove(0).steps.into_iter();
        let scripts = steps.map(|step| match step.effect {
            Effect::Run(Command::Shell(script), _) => script,
            other => panic!("{other:?}"),
        });
        assert_eq!(Vec::from_iter(scripts), expected);
    }
}

#[test]
fn only_the_stages_that_are_needed_are_built_and_have_their_files_sent() {
    let text = "ARG TAG=3\nFROM a AS unused\nCOPY u /\nFROM b:$TAG AS tools\nARG GIVEN=no\nCOPY $GIVEN /\n\
                FROM tools\nCOPY --from=other x /\nCOPY --from=1 y /\nCOPY [\"c d\", \"e\", \"/\"]";
    let mut recipe = parsed(text).unwrap();
    assert_eq!(Vec::from_iter(recipe.contexts().map(|it| it.0.join("+"))), ["a $b", "c d+e"]);
    let named = |name: &str| Source::ImageOrRegistry(name.into());
    let sources = Vec::from_iter(recipe.stages.iter().map(|stage| stage.from.clone()));
    assert_eq!(sources, [named("b:3"), named("other"), Source::Stage(0)]);
    assert_eq!(Vec::from_iter(earlier_stages(&mut recipe.stages[2]).map(|it| *it)), [1, 0, 0]);
    assert_eq!(parse(text, &Pairs::new(), Some("unused")).unwrap().stages[0].from, named("a"));
}

#[test]
fn what_cannot_be_built_is_refused_with_its_line() {
    let doubling = format!("FROM a\nENV a=x\n{}", "ENV a=$a$a\n".repeat(60));
    for (text, expected) in [
        ("", "no FROM"),
        ("RUN a", "line 1: only ARG"),
        ("FROM a\n\nRUNN a", "line 3: \"RUNN\" is no instruction"),
        ("FROM --platform=linux/arm64 a", "linux/amd64"),
        ("FROM a\nRUN <<E\nb", "line 2: no line ends"),
        ("FROM a\nRUN --mount=type=secret,id=x a", "does not support RUN --mount"),
        ("FROM a\nRUN []", "needs a command"),
        ("FROM a\nCOPY a", "a source and a destination"),
        ("FROM a\nCOPY $HOME/a /", "no ARG or ENV sets"),
        ("FROM a AS b\nCOPY --from=b a /", "from itself"),
        ("F\0R\0O\0M\0", "UTF-8"),
        (&doubling, "too long"),
    ] {
        let error = format!("{:#}", parsed(text).err().unwrap());
        assert!(error.contains(expected), "{error}");
    }
}

/// Each instruction and flag of Docker's reference, with a part of what it is read as, of the warning
/// that it gets, or of its refusal.
const REFERENCE: &[(&str, Result<&str, &str>)] = &[
    ("ADD a /b", Ok("unpacks: true")),
    ("ADD https://a/b /", Ok("Url(")),
    ("ADD --chown=vole --chmod=750 --link a /", Ok("vole\")])), mode: Some(Word([Text(\"750")),
    ("ADD --checksum=sha256:0 https://a/b /", Err("--checksum")),
    ("ADD --exclude=a . /", Err("--exclude")),
    ("ADD --from=a b /", Err("--from")),
    ("ADD --keep-git-dir=true a /", Err("--keep-git-dir")),
    ("ADD --unpack=false a /", Err("--unpack")),
    ("ADD git@a:b.git /", Err("git clone")),
    ("ADD ssh://git@a/b /", Err("git clone")),
    ("ADD https://a/b.git#v1 /", Err("git clone")),
    ("ADD https://a/b.git?branch=v1 /", Err("git clone")),
    ("ARG GIVEN=no", Ok("a $b")),
    ("ARG A=vo B=${A}le\nCOPY $B /", Ok("[\"vole\"]")),
    (
        "ARG TARGETPLATFORM BUILDARCH\nCOPY $TARGETPLATFORM $BUILDARCH /",
        Ok("linux/amd64\", \"amd64"),
    ),
    ("ARG TARGETVARIANT", Ok("Arg([(\"TARGETVARIANT")),
    ("ARG A\nCOPY ${A-vole}${A+s} /", Ok("[\"vole\"]")),
    ("CMD -- --a", Ok("Cmd(Shell(\"--a")),
    ("CMD a b", Ok("Cmd(Shell(\"a b")),
    ("CMD [\"a\"]", Ok("Cmd(Exec([\"a")),
    ("COPY --from=b c /", Ok("Stage(0")),
    ("COPY --chown=vole --chmod=u+x --link a /", Ok("vole\")])), mode: Some(Word([Text(\"u+x")),
    ("COPY <<E /a\nvole\nE", Ok("vole")),
    ("COPY <<E /a\n\\`b\\` \\c\nE", Ok(r"`b` \\c")),
    ("COPY -- --a /", Ok("[\"--a\"]")),
    ("COPY ${HOME:+a}b /", Err("no ARG or ENV sets")),
    ("COPY --chmod a /", Err("--chmod=VALUE")),
    ("COPY --chown=a --chown=b c /", Err("--chown twice")),
    ("COPY --from=b c /\nFROM d AS b", Err("must come before")),
    ("COPY --from=b c /\nFROM b AS b", Ok("\"b\"")),
    ("COPY --link a /", Ok("follows_links: false")),
    ("COPY --link=false a /", Ok("follows_links: true")),
    ("COPY --link=no a /", Err("true or false")),
    ("COPY --exclude=a . /", Err("--exclude")),
    ("COPY --parents a/b /", Err("--parents")),
    ("COPY https://a/b /", Err("use ADD")),
    ("ENTRYPOINT a b", Ok("Entrypoint(Shell(\"a b")),
    ("ENTRYPOINT [\"a\"]", Ok("Entrypoint(Exec([\"a")),
    ("ENV A=1 B=vole", Ok("(\"B\", Word([Text(\"vole")),
    ("ENV A b c", Ok("(\"A\", Word([Text(\"b c")),
    ("ARG A=VOLE\nENV ${A}_HOME=b", Ok("(\"VOLE_HOME\"")),
    ("ENV $HOME=b", Err("no ARG or ENV sets")),
    ("ENV --a=b c=d", Err("no flags")),
    ("EXPOSE 80/udp", Ok("no use for EXPOSE")),
    ("FROM --platform=$BUILDPLATFORM b@sha256:0 AS c", Ok("b@sha256:0")),
    ("FROM --platform=linux/arm64 b", Err("linux/amd64")),
    ("HEALTHCHECK --interval=5s --retries=1 CMD a", Ok("no use for HEALTHCHECK")),
    ("LABEL a=b", Ok("no use for LABEL")),
    ("MAINTAINER a", Ok("no use for MAINTAINER")),
    ("ONBUILD RUN a", Err("ONBUILD")),
    ("RUN [\"a\"]", Ok("Run(Exec([\"a")),
    ("RUN --device=a b", Err("--device")),
    ("RUN --mount=type=cache,target=/vole,uid=$UNSET a", Ok("target=/vole")),
    ("RUN --mount=type=cache a", Err("needs a target")),
    ("RUN --mount=type=cache,target=/a,from=b c", Err("a stage's files")),
    ("RUN --mount=type=cache,target=/a,size=1 b", Err("size=1")),
    ("RUN --mount=type=cache,target=/a,mode=9 b", Err("mode=9")),
    ("RUN --mount=target=/a b", Err("type=bind")),
    ("RUN --mount=type=secret,id=a b", Err("type=secret")),
    ("RUN --mount=type=ssh a", Err("type=ssh")),
    ("RUN --mount=type=tmpfs,target=/a b", Err("type=tmpfs")),
    ("RUN --network=host --security=insecure a", Ok("Run(Shell(\"a")),
    ("RUN --network=none a", Err("--network=none")),
    ("RUN --security=other a", Err("--security=other")),
    ("SHELL [\"zsh\", \"-c\"]", Ok("Shell([\"zsh")),
    ("SHELL zsh", Err("JSON")),
    ("STOPSIGNAL 9", Ok("StopSignal(Word([Text(\"9")),
    ("USER a:b", Ok("User(Word([Text(\"a:b")),
    ("VOLUME /a /b", Ok("Volume([Word([Text(\"/a\")]), Word([Text(\"/b")),
    ("VOLUME [\"/a b\"]", Ok("Volume([Word([Text(\"/a b")),
    ("WORKDIR a b", Ok("Workdir(Word([Text(\"a b")),
];

#[test]
fn no_instruction_or_flag_of_dockers_reference_is_dropped_in_silence() {
    for (lines, expected) in REFERENCE {
        let read = parsed(&format!("FROM a\n{lines}")).map(|recipe| {
            let Stage { from, steps, .. } = recipe.stages.last().unwrap();
            format!("{from:?} {:?} {:?}", steps.last().map(|it| &it.effect), recipe.warnings)
        });
        match (read.map_err(|error| format!("{error:#}")), expected) {
            (Ok(text), Ok(part)) | (Err(text), Err(part)) if text.contains(part) => {}
            (other, _) => panic!("{lines}: {other:?}"),
        }
    }
}

#[test]
fn a_directive_counts_only_before_the_first_comment() {
    let steps =
        |first| parsed(&format!("{first}\n# escape=`\nFROM a\nRUN b`\nRUN c")).unwrap().steps();
    assert_eq!(["# syntax=a", "#check=skip=all", "# other=a", ""].map(steps), [1, 1, 2, 2]);
}

#[test]
fn no_directive_or_built_in_argument_is_dropped_in_silence() {
    let warnings = parsed("# syntax=a\n# check=error=true\nFROM a").unwrap().warnings.concat();
    assert!(warnings.contains("no use for `# check`, `# syntax`"), "{warnings}");
    assert!(parsed("# escape=`\n# ESCAPE=\\\nFROM a").is_err());
    let mut recipe = parsed("# escape=`\nFROM a\nCOPY [\"`$b\", \"/\"]").unwrap();
    assert_eq!(recipe.contexts().next().unwrap().0, ["$b"]);
    assert!(
        parse("FROM a", &[("BUILDKIT_SANDBOX_HOSTNAME".into(), "b".into())].into(), None).is_err()
    );
}

#[test]
fn each_rule_of_a_dockerignore_leaves_out_what_it_does_in_docker() {
    let (root, files) = (tempfile::tempdir().unwrap(), ["!", "-", "]", "a", "b", "de/f/g", "de/g"]);
    std::fs::create_dir_all(root.path().join("de/f")).unwrap();
    files.iter().for_each(|it| std::fs::write(root.path().join(it), "").unwrap());
    for (rules, expected) in [
        ("[!a]", "! a"),
        ("[^a-b]", "! - ]"),
        (r"[a\-c]", "- a"),
        (r"[\]a]", "] a"),
        (r"\!", "!"),
        ("de[^a]g\nde?g\nd*g\n.\n../a\n#b", ""),
        ("a\n!../a", "a"),
        (" /de/./f/../g/ ", "de/g"),
        ("*/g", "de/g"),
        ("d**/g", "de/f/g de/g"),
        ("**/a\n**g", "a de/f/g de/g"),
        ("de/**\n!**/f", "de/g"),
        ("?\n![ab]\nb", "! - ] b"),
    ] {
        std::fs::write(root.path().join(".dockerignore"), rules).unwrap();
        let context = Context::open(root.path(), Path::new("Dockerfile")).unwrap();
        let left_out =
            files.into_iter().filter(|&it| context.pack(&[it.into()], Vec::new()).is_err());
        assert_eq!(Vec::from_iter(left_out).join(" "), expected, "{rules}");
    }
}

#[test]
fn a_file_is_read_the_same_however_it_was_saved_or_its_encoding_is_named() {
    let wide =
        |text: &str, unit: fn(u16) -> [u8; 2]| Vec::from_iter(text.encode_utf16().flat_map(unit));
    let root = tempfile::tempdir().unwrap();
    std::fs::write(root.path().join("clé"), "").unwrap();
    let copy = |rules: Vec<u8>| {
        std::fs::write(root.path().join(".dockerignore"), rules).unwrap();
        let context = Context::open(root.path(), Path::new("Dockerfile"));
        format!("{:#}", context.and_then(|it| it.pack(&["clé".into()], Vec::new())).unwrap_err())
    };
    for (saved, expected) in [
        ("\u{feff}clé\r\n".into(), "ignores it"),
        ("# keys\rclé\r".into(), "ignores it"),
        (wide("\u{feff}clé\r\n", u16::to_le_bytes), "ignores it"),
        (wide("\u{feff}clé", u16::to_be_bytes), "ignores it"),
        (wide("cl*\r\n", u16::to_le_bytes), "save it as UTF-8"),
        (b"a\ncl\xe9".into(), "line 2 is in another encoding"),
    ] {
        let error = copy(saved);
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_password_is_for_one_registry_only() {
    let log_in = |text| parsed(text).unwrap().log_in(None, "a".into(), "b".into());
    assert!(log_in("FROM 127.0.0.1:1/a\nCOPY --from=127.0.0.1:1/b x /").is_ok());
    assert!(log_in("FROM 127.0.0.1:1/a\nCOPY --from=127.0.0.1:2/b x /").is_err());
}

#[test]
fn a_copy_takes_what_is_not_ignored_and_nothing_outside_the_context() {
    let outer = tempfile::tempdir().unwrap();
    let root = outer.path().join("context");
    for file in ["../outside", "a.txt", "b.log", "src/b.log", "src/c.pyc", "lib/keep", "lib/drop"] {
        std::fs::create_dir_all(root.join(file).parent().unwrap()).unwrap();
        std::fs::write(root.join(file), file).unwrap();
    }
    std::os::unix::fs::symlink("../outside", root.join("out")).unwrap();
    let rules = "\u{feff}.dockerignore\r\n# a.txt\r\n*.log\r\n**/*.pyc\r\n/lib/\r\n!lib/keep";
    std::fs::write(root.join(".dockerignore"), rules).unwrap();
    let pack = |pattern: &str| {
        let mut tar = Vec::new();
        Context::open(&root, Path::new("Dockerfile"))?
            .pack(&[pattern.into()], &mut tar)
            .map(|()| tar)
    };
    let names = |pattern| {
        let mut tar = tar::Archive::new(std::io::Cursor::new(pack(pattern).unwrap()));
        let name = |it: tar::Entry<_>| it.path().unwrap().display().to_string()[9..].to_owned();
        Vec::from_iter(tar.entries().unwrap().map(Result::unwrap).map(name)).join(" ")
    };
    assert_eq!(names(".").replace("context/", ""), "context a.txt lib lib/keep out src src/b.log");
    assert_eq!([names("*.*"), names("../s?c/*"), names("none*")], ["a.txt", "b.log", ""]);
    for absent in ["b.log", "out", "../outside", "lib/drop"] {
        assert!(pack(absent).unwrap_err().to_string().contains("the context has no"), "{absent}");
    }
    let before = pack(".").unwrap();
    std::fs::File::open(root.join("a.txt")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(pack(".").unwrap() == before, "a date would spoil the cache");
}

#[test]
fn each_way_in_which_a_short_file_stands_for_much_meets_the_budget() {
    let (long, short) = ("x".repeat(100_000), "a".repeat(1000));
    let numbered = |count, line: fn(usize) -> String| String::from_iter((0..count).map(line));
    let stages = "FROM first\n".repeat(500);
    let in_stage = |rest: String| format!("FROM a AS first\nARG A={long} S={short}\n{rest}");
    let texts = [
        in_stage(numbered(400, |it| format!("ARG B{it}=$A\n"))),
        in_stage(stages.clone()),
        format!("FROM a AS first\nARG {}\n{stages}", numbered(5000, |it| format!("B{it} "))),
        format!("ARG A={long}\nFROM a\nARG {}", "A ".repeat(1000)),
        format!("ARG A={long}\nARG {}\nFROM a", numbered(1000, |it| format!("B{it}=$A "))),
        in_stage(format!("ARG B={}", "${A:+}".repeat(1000))),
        in_stage(format!("ARG {}", "B=${S//a/$S} ".repeat(100))),
        in_stage(format!("ARG B=${{S#*{}b}}", "a".repeat(340))),
        in_stage(format!("COPY {}/", "$A ".repeat(1000))),
        in_stage(format!("COPY {}/{long}\n{}", "<<E ".repeat(900), "E\n".repeat(900))),
        in_stage(format!("ADD --chown={long} {}/", "http://a ".repeat(900))),
        in_stage(format!("COPY --from=b {}/", "a ".repeat(400_000))),
        in_stage(format!("SHELL [{}\"\"]", "\"\",".repeat(300_000))),
    ];
    for (number, text) in texts.iter().enumerate() {
        let error = parsed(text).err().map(|it| format!("{it:#}")).unwrap_or_default();
        assert!(error.contains("it may take 8 MiB"), "{number}: {error:.200}");
    }
}

#[test]
fn the_longest_ordinary_files_are_within_the_budget() {
    let script = "echo a line of a script that has $one variable\n".repeat(20_000);
    let step = "ENV PATH=/opt/${URL##*/}/bin\nCOPY --chown=app a b c ${URL%.*}/\nRUN make\n";
    let url = format!("https://example.com/{}/a.tar.gz", "x".repeat(100));
    parsed(&format!("FROM a\nCOPY <<E /script\n{script}E")).unwrap();
    parsed(&format!("FROM a\nARG URL={url}\n{}", step.repeat(330))).unwrap();
}

#[test]
fn a_variable_of_a_templates_path_that_is_not_set_stays_as_it_is_written() {
    let (budget, lookup) = (Budget::default(), |name: &str| (name == "A").then(|| "a".to_owned()));
    let word = Word::keeping_unset("/${slug}_page/$id.tsx/${A}_$A/${B:-b}", &budget).unwrap();
    assert_eq!(word.expand(&lookup, &budget).unwrap(), "/${slug}_page/$id.tsx/a_a/b");
}
