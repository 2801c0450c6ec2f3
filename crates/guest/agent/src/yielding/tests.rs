use super::*;

const ROOSTS: &str = "user:*:::::::";

/// The numbers of `user` and of its group after these `commands` have made their claims.
fn after(shadow: &str, commands: &str, is_mended: bool) -> String {
    let directory = tempfile::tempdir().unwrap();
    let (etc, other) = (directory.path(), b"jose:x:1001:7:Jos\xe9::\n");
    fs::write(etc.join("passwd"), [other, &b"user:x:1000:1000::/home/user:"[..]].concat()).unwrap();
    fs::write(etc.join("group"), "user:x:1000:\n").unwrap();
    fs::write(etc.join("shadow"), shadow).unwrap();
    let (before, mut after) = (Accounts::read(etc), Accounts::read(etc));
    if let Some(original) = before.original() {
        let claims =
            commands.split("; ").filter_map(|it| Claim::of(&Vec::from_iter(it.split(' '))));
        claims.for_each(|claim| after.give_way(&claim));
        if is_mended {
            after.mend(&original);
        }
    }
    after.write(etc, &before).unwrap();
    assert!(fs::read(etc.join("passwd")).unwrap().starts_with(other));
    let user = Accounts::read(etc).ids().map_or("-".into(), |(uid, gid)| format!("{uid}:{gid}"));
    let group = fs::read_to_string(etc.join("group")).unwrap();
    format!("{user} {}", group.split(':').nth(2).unwrap_or("-"))
}

#[test]
fn the_account_gives_up_what_is_claimed_and_no_more() {
    for (commands, expected) in [
        ("/usr/sbin/useradd -mu1000 app", "1002:1002 1002"),
        ("useradd app --uid=1000 -c user", "1002:1002 1002"),
        ("useradd -u 1000 -g 1000 app", "1002:1000 1000"),
        ("usermod -u 1000 www-data", "1002:1000 1000"),
        ("groupadd -g 1000 app", "1000:1002 1002"),
        ("groupmod --gid 1000 app", "1000:1002 1002"),
        ("adduser --group --gid 1000 app", "1000:1002 1002"),
        ("addgroup -g 1000 -S app; adduser -u 1000 -S app -G app", "1002:1002 1002"),
        ("busybox adduser -D -g  -u 1000 app", "1002:1002 1002"),
        ("/usr/bin/perl -T /sbin/adduser -disabled-login -uid 1000 app", "1002:1002 1002"),
        ("useradd -ms /bin/bash user", "- -"),
        ("useradd -g user user", "- 1000"),
        ("adduser -S user", "- 1000"),
        ("perl adduser --system user", "- 1000"),
        ("usermod -l user node", "- 1000"),
        ("groupadd -r user", "1000:1000 -"),
    ] {
        assert_eq!(after(ROOSTS, commands, false), expected, "{commands}");
    }
}

#[test]
fn the_account_stays_as_it_is_for_commands_that_succeed_beside_it() {
    let commands = "useradd app; groupadd docker; usermod -aG docker user; adduser user sudo; \
        addgroup user wheel; useradd -ou 1000 app; groupadd -f -g 1000 app; groupadd --force user; \
        usermod -u 1000 user; groupmod -g 1000 user; useradd -g 1000 -G user app; useradd -D; \
        adduser --gid 1000 app; useradd --root /other user; echo useradd user; useradd -u 1500 app";
    assert_eq!(after(ROOSTS, commands, false), "1000:1000 1000");
}

#[test]
fn an_images_own_account_does_not_give_way() {
    assert_eq!(after("user:!:19000::::::", "useradd -u 1000 app", false), "1000:1000 1000");
}

#[test]
fn the_account_comes_back_if_a_claim_of_its_name_came_to_nothing() {
    for command in ["useradd user", "groupadd user"] {
        assert_eq!(after(ROOSTS, command, true), "1000:1000 1000");
    }
}
