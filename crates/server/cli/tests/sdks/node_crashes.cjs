// E2B's JavaScript SDK, unmodified, while hosts crash.
//
// Run by tests/e2e/linux/e2b.rs, which crashes the host whose name is printed. HOSTS has their addresses.

const assert = require('node:assert/strict')
const { once } = require('node:events')
const net = require('node:net')
const { setTimeout: sleep } = require('node:timers/promises')
const { Sandbox } = require('e2b')

const HOSTS = JSON.parse(process.env.HOSTS)

async function ask(line) {
  console.log(line)
  await once(process.stdin, 'data')
}

async function ownerOf(name, host) {
  const headers = { Authorization: `Bearer ${process.env.E2B_API_KEY}` }
  return (await (await fetch(`http://${HOSTS[host]}/v1/machines/${name}`, { headers })).json()).host
}

// The URL of a load balancer, which gives each connection to the first host that takes it.
async function balancer(...hosts) {
  const listener = net.createServer(async (client) => {
    for (const host of hosts) {
      const server = net.connect(...HOSTS[host].split(':').reverse())
      if (!(await once(server, 'connect').catch(() => false))) continue
      for (const [source, sink] of [[client, server], [server, client]]) {
        source.on('error', () => {}).on('close', () => sink.destroy()).pipe(sink)
      }
      return
    }
  })
  await once(listener.listen(0, '127.0.0.1'), 'listening')
  return `http://127.0.0.1:${listener.address().port}`
}

async function main() {
  const name = (await Sandbox.create()).sandboxId
  for (const [entry, victim] of [['other', 'owner'], ['other', 'other'], ['owner', 'owner']]) {
    const owner = await ownerOf(name, Object.keys(HOSTS)[0])
    const [other, third] = Object.keys(HOSTS).filter((host) => host !== owner)
    const hosts = { owner, other }
    const url = await balancer(hosts[entry], third)
    const sandbox = await Sandbox.connect(name, { apiUrl: url, sandboxUrl: url })
    const handle = await sandbox.commands.run('sleep 1000', { background: true })
    await ask(hosts[victim])
    await assert.rejects(handle.wait(), (error) => !/was killed/.test(error.message))
    do {
      assert.equal(await sandbox.isRunning(), true)
      await sleep(100)
    } while ((await ownerOf(name, third) ?? hosts[victim]) === hosts[victim])
    assert.deepEqual([await sandbox.isRunning(), (await sandbox.getInfo()).state], [true, 'running'])
    assert.equal((await sandbox.commands.run('echo back')).stdout, 'back\n')
    if (victim === 'owner') await assert.rejects(sandbox.pause(), /may have gone back/)
    await ask('')
  }
}

main().then(() => process.exit(0), (error) => {
  console.error(error)
  process.exit(1)
})
