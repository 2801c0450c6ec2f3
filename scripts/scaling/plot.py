"""Four plots against the size of the fleet, as one SVG."""

import json
import math
from xml.sax.saxutils import escape

PANELS = {
    "wait of a wake, ms": {
        "p99": lambda steady: steady["waits"]["wakes"]["p99"],
        "p50": lambda steady: steady["waits"]["wakes"]["p50"],
    },
    "gossip sent by a host, kB/s": {"mean": lambda steady: steady["gossip_kb_s"]},
    "a host's own memory, MB": {"median": lambda steady: steady["median_resident_mb"]},
    "bucket calls a second": {"the whole fleet": lambda steady: steady["bucket_per_s"]["calls"]},
}
COLOURS = ("#1f5fa8", "#c2571a", "#3b7d3b")
WIDTH, HEIGHT, LEFT, TOP, RIGHT, BOTTOM = 460, 280, 58, 34, 30, 44
FEWEST, MOST = 6, 1200


def round_up(value):
    unit = 10 ** math.floor(math.log10(value))
    return next(step * unit for step in (1, 2, 4, 6, 8, 10) if step * unit >= value)


def text(x, y, words, anchor="start", colour="#333", weight="normal"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}" font-weight="{weight}">{escape(str(words))}</text>'


def panel(title, series):
    """`series` maps a label to points. Only what was measured is drawn solid."""
    top = round_up(1.25 * max(value for points in series.values() for _, value in points))

    def at(hosts, value):
        across = math.log(hosts / FEWEST) / math.log(MOST / FEWEST)
        return LEFT + across * (WIDTH - LEFT - RIGHT), HEIGHT - BOTTOM - value / top * (HEIGHT - TOP - BOTTOM)

    yield text(LEFT, 20, title, weight="bold")
    for quarter in range(5):
        _, y = at(FEWEST, top * quarter / 4)
        yield f'<path d="M{LEFT} {y:.0f}H{WIDTH - RIGHT}" stroke="#e2e2e2"/>'
        yield text(LEFT - 6, y + 4, f"{top * quarter / 4:,g}", "end")
    for hosts in (8, 25, 100, 400, 1000):
        yield text(at(hosts, 0)[0], HEIGHT - BOTTOM + 16, f"{hosts:,}", "middle")
    yield text((WIDTH + LEFT - RIGHT) / 2, HEIGHT - 10, "hosts", "middle")
    for row, ((label, points), colour) in enumerate(zip(series.items(), COLOURS)):
        places, is_measured = [at(*point) for point in sorted(points)], label.endswith("measured")
        line = " ".join(f"{x:.0f},{y:.0f}" for x, y in places)
        dashes = "none" if is_measured else "5 4"
        yield f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2" stroke-dasharray="{dashes}"/>'
        for x, y in places:
            yield f'<circle cx="{x:.0f}" cy="{y:.0f}" r="3.5" stroke="{colour}" fill="{colour if is_measured else "white"}"/>'
        yield text(LEFT + 8, TOP + 16 + 15 * row, label, colour=colour)


def draw(directory):
    """From each `N-hosts.json`, and from `beyond.json` for any points that were not measured."""
    fleets = {}
    for path in directory.glob("*-hosts.json"):
        summary = json.loads(path.read_text())
        steady = next(phase for phase in summary["phases"] if phase["event"] == "steady")
        # Several fleets of this size may have run side by side, on the same bucket servers.
        steady["bucket_per_s"]["calls"] /= summary.get("fleets", 1)
        fleets[int(path.name.split("-")[0])] = steady
    beyond = directory / "beyond.json"
    beyond = json.loads(beyond.read_text()) if beyond.exists() else {}
    out = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {2 * WIDTH} {2 * HEIGHT}" font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
    ]
    for number, (title, figures) in enumerate(PANELS.items()):
        series = {
            f"{label}, measured": [(hosts, figure(steady)) for hosts, steady in fleets.items()]
            for label, figure in figures.items()
        }
        out.append(f'<g transform="translate({number % 2 * WIDTH} {number // 2 * HEIGHT})">')
        out += [*panel(title, series | beyond.get(title, {})), "</g>"]
    (directory / "plots.svg").write_text("\n".join([*out, "</svg>\n"]))
