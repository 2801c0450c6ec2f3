"""Checks which directory, user, variables and files a template's steps and start command get."""

import tempfile
import unittest
from pathlib import Path

from e2b import Sandbox, Template


def build(template, name, **options):
    Template.build(template, name, cpu_count=1, memory_mb=256, **options)


class Settings(unittest.TestCase):
    def test_an_inherited_start_command_runs_as_in_the_template_that_set_it(self):
        show = "echo $(id -un) $PWD $A $B"
        first = Template().from_base_image().set_envs({"A": "1"})
        build(first.set_start_cmd(f"{show} >seen", "test -s seen && mv seen checked"), "first")
        second = Template().from_template("first").set_user("root").set_workdir("/srv")
        build(second.set_envs({"A": "2", "B": "3"}), "second")
        build(Template().from_template("second"), "third")
        shown = Sandbox.create("third").commands.run(f"cat /home/user/checked; {show}; ls").stdout
        self.assertEqual(shown, "user /home/user 1\nroot /srv 2 3\n")

    def test_relative_paths_agree_and_an_upload_that_changed_on_its_way_is_sent_again(self):
        context = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (context / "first").write_text("first")
        note = context / "note"

        def edit(entry):
            if "Uploaded" in entry.message:
                note.write_text("draft")

        # The second build has its working directory from the cache.
        for options in {"on_build_logs": edit}, {}:
            note.write_text("right")
            template = Template(file_context_path=context).from_base_image().copy("first", "app/")
            build(template.set_workdir("app").copy("note", "."), "app", **options)
        shown = Sandbox.create("app").commands.run("pwd; cat first note").stdout
        self.assertEqual(shown, "/home/user/app\nfirstright")

    def test_home_is_filled_in_and_sizes_that_disagree_are_refused(self):
        context = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (context / "note").write_text("note")
        template = Template(file_context_path=context).from_base_image().set_workdir("/srv").copy("note", "~/a/")
        build(template.set_workdir("~/a").set_envs({"WHOSE": "$USER:$HOME"}), "home")
        shown = Sandbox.create("home").commands.run("echo $PWD $WHOSE *").stdout
        self.assertEqual(shown, "/home/user/a root:/root note\n")
        with self.assertRaisesRegex(Exception, "at least"):
            build(template, "home", max_memory_mb=128)


unittest.main()
