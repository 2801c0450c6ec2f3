"""The whole image `base` has what a coding agent reaches for."""

import unittest

from e2b import Sandbox

SCRIPT = """set -e
echo 'int main() { return 42; }' >a.c && make -s a && ./a || echo $?
node -p 'JSON.stringify({word: "node"})' | jq -r .word | rg node
mkdir mine && cd mine && echo 'print("pip")' >mine.py
echo 'import setuptools; setuptools.setup(name="mine")' >setup.py
pip install --quiet --no-index --no-build-isolation . && cd && python -m mine
git init -q repository && ssh -G -T there | grep '^hostname' && ss -ltnH | grep -c :49983
sudo modprobe veth && touch /var/lock/mine && which npm
for it in own shared; do
    mkdir $it && printf '#!/bin/sh\\necho %s' $it >$it/run && echo '{"name": "'$it'", "version": "1.0.0", "bin": "run"}' >$it/package.json
done
npm install -g --silent --offline --install-links ./own && sudo npm install -g --silent --offline --install-links ./shared && own && shared
"""


class Base(unittest.TestCase):
    def test_its_tools_work(self):
        with Sandbox.create(timeout=900) as sandbox:
            printed = sandbox.commands.run(SCRIPT, timeout=600).stdout
        self.assertEqual(printed.splitlines(), ["42", "node", "pip", "hostname there", "1", "/usr/bin/npm", "own", "shared"])


unittest.main()
