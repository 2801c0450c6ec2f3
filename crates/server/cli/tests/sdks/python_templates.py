"""Builds, tags, lists and deletes a template with E2B's Python SDK."""

import os
import tempfile
import unittest
from pathlib import Path

from e2b import BuildException, Sandbox, Template, TemplateBuildStatus, wait_for_port


class Templates(unittest.TestCase):
    def test_a_template_is_built_with_its_server_running(self):
        context = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (context / "site").mkdir()
        (context / "site/index.html").write_text("hello")
        other = {"api_url": os.environ["OTHER_URL"]}

        def start():
            template = Template(file_context_path=context).from_template("base").set_workdir("/srv/app")
            return template.copy("site", "www").set_envs({"PATH": "/opt/bin:$PATH"}).run_cmd("id -un >who")

        self.assertFalse(Template.exists("my_app"))
        served = start().set_start_cmd("echo $$ >pid; exec python3 -m http.server -d www 8000", wait_for_port(8000))
        built = Template.build(served, "my_app:v1", cpu_count=1, memory_mb=256)
        Template.assign_tags("my_app:v1", ["default"], **other)
        self.assertTrue(Template.exists("my_app"))
        tags = {(tag.tag, tag.build_id) for tag in Template.get_tags(built.template_id)}
        self.assertEqual(tags, {("default", built.build_id), ("v1", built.build_id)})
        self.assertEqual([it.names for it in Template.list().next_items()], [["base"], ["my_app"]])
        self.assertEqual(Template.get_info("my_app").template_id, built.template_id)
        filters = {}, {"tags": ["v1", "v2"]}, {"tags": ["v2"]}, {"statuses": [TemplateBuildStatus.ERROR]}
        self.assertEqual([len(Template.list_builds("my_app", **it).next_items()) for it in filters], [1, 1, 0, 0])
        Template.remove_tags("my_app", ["v1"])
        self.assertFalse(Template.exists("my_app:v1"))

        sandbox = Sandbox.create("my_app")
        show = "kill -0 $(cat pid) && echo $(curl -s localhost:8000) $(cat who) $(stat -c %U www) ${PATH%%:*}"
        self.assertEqual(sandbox.commands.run(show).stdout, "hello user user /opt/bin\n")

        log = []
        failing = start().set_user("builder").run_cmd("id -un; exit 7")
        with self.assertRaisesRegex(BuildException, "step 6 .* exited with 7: builder"):
            Template.build(failing, "my_app", cpu_count=1, on_build_logs=lambda it: log.append(it.message), **other)
        self.assertEqual(log.count("Cached"), 3)
        self.assertTrue(Template.exists("my_app"))
        self.assertTrue(Template.delete("my_app"))
        self.assertFalse(Template.exists("my_app") or Template.delete("base"))

    def test_a_template_copies_to_its_home_and_keeps_the_start_command_of_its_source(self):
        context = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (context / "index.html").write_text("hello")
        server = Template().from_base_image().set_start_cmd("python3 -m http.server 8000", wait_for_port(8000))
        derived = Template(file_context_path=context).from_template("server").copy("index.html", ".")
        for name, template in ("server", server), ("derived", derived):
            Template.build(template, name, cpu_count=1, memory_mb=256)
            self.addCleanup(Template.delete, name)
        self.assertEqual(Sandbox.create("derived").commands.run("curl -s localhost:8000").stdout, "hello")


unittest.main()
