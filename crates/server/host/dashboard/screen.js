// What a terminal shows, given what a program has written. There is no I/O here.
//
// It knows the sequences that terminfo's `xterm-256color` has for drawing, and skips any other.

/* oxlint-disable no-control-regex */

/** @typedef {{ink?: string, paper?: string, isBold?: boolean, isUnderlined?: boolean, isInverse?: boolean}} Style */
/** @typedef {{text: string, style: Style}} Cell */

/** A control sequence, a string for the window or a device, or a short escape. */
const SEQUENCES = /\x1b\[([0-?]*)[ -/]*([@-~])|\x1b[\]P_^][^\x07\x1b]*(?:\x07|\x1b\\)|\x1b(?![[\]P_^])([ -/]*[0-~])/gu;
/** One of those, or one character. */
const TOKEN = new RegExp(`${SEQUENCES.source}|[^\\x1b]`, "uy");
const UNFINISHED = /\x1b(?:\[[ -?]*|[\]P_^][^\x07\x1b]*\x1b?|[ -/]*)$/y;
const MAX_SEQUENCE_CHARS = 4096;
const WIDE = /[\p{Emoji_Presentation}\u1100-\u115f\u2e80-\ua4cf\uac00-\ud7a3\uf900-\ufaff\uff01-\uff60\u{20000}-\u{3fffd}]/u;
const PALETTE = "1b1d21 e06c6c 6cc38f d9b45f 6ea3ea c58ae0 5fc0c9 d4d6da 7b818b ff8d8d 8fe6b0 f5d483 94c0ff e0aaff 86e3eb ffffff".split(" ");
/** What `j` to `x` draw in the set of characters for boxes. */
const BOXES = "┘┐┌└┼⎺⎻─⎼⎽├┤┴┬│";
/** @type {Record<number, Style>} */
const STYLES = {
  1: { isBold: true }, 22: { isBold: false },
  4: { isUnderlined: true }, 24: { isUnderlined: false },
  7: { isInverse: true }, 27: { isInverse: false },
  39: { ink: undefined }, 49: { paper: undefined },
};

/** What a program has written, without its control sequences. @param {string} written */
export const plainText = (written) => written.replace(SEQUENCES, "");

/** @param {number} index one of xterm's 256 */
function colour(index) {
  if (index < 16) return `#${PALETTE[index]}`;
  const cube = [36, 6, 1].map((unit) => Math.floor((index - 16) / unit) % 6).map((level) => level && 55 + 40 * level);
  return `rgb(${index < 232 ? cube : Array(3).fill(10 * index - 2312)})`;
}

export class Screen {
  /** @param {number} columns @param {number} rows @param {(text: string) => void} reply */
  constructor(columns, rows, reply) {
    this.columns = columns;
    this.rows = rows;
    this.reply = reply;
    /** @type {Style} */
    this.style = {};
    this.lines = this.blankLines(rows);
    /** The lines that have left at the top. @type {Cell[][]} */
    this.scrolled = [];
    /** The usual lines, while a program has the whole screen. @type {Cell[][] | undefined} */
    this.covered = undefined;
    /** It is `columns` once a line is full, until the next character begins another. */
    this.x = 0;
    this.y = 0;
    this.saved = { x: 0, y: 0, style: this.style };
    /** The first and the last of the lines that scroll. */
    this.region = [0, rows - 1];
    /** The modes that are on. @type {Set<string>} */
    this.modes = new Set(["?7", "?25"]);
    this.drawsBoxes = false;
    this.last = " ";
    this.unfinished = "";
  }

  get showsCursor() { return this.modes.has("?25"); }
  get hasApplicationKeys() { return this.modes.has("?1"); }
  get marksPastes() { return this.modes.has("?2004"); }

  /** @param {string} more */
  write(more) {
    const text = this.unfinished + more;
    let at = 0;
    while (at < text.length) {
      TOKEN.lastIndex = UNFINISHED.lastIndex = at;
      const [token, parameters, command, escape] = TOKEN.exec(text) ?? [];
      if (!token && text.length - at < MAX_SEQUENCE_CHARS && UNFINISHED.test(text)) break;
      if (command) this.obey(parameters, command);
      else if (token && (escape || /^[\0-\x1f\x7f]/.test(token))) this.control(escape ?? token);
      else if (token) this.print(token);
      at += token?.length ?? 1;
    }
    this.unfinished = text.slice(at);
  }

  /** @param {string} character */
  print(character) {
    if (/[\p{M}\p{Cf}]/u.test(character)) {
      const before = this.lines[this.y][this.x - 1];
      if (before?.text.length < 16) this.lines[this.y][this.x - 1] = { ...before, text: before.text + character };
      return;
    }
    const texts = WIDE.test(character) ? [character, ""] : [(this.drawsBoxes && BOXES[character.charCodeAt(0) - 106]) || character];
    if (this.x + texts.length > this.columns) {
      if (this.modes.has("?7")) this.control("E");
      else this.x = this.columns - texts.length;
    }
    if (this.modes.has("4")) this.shift(texts.length);
    for (const text of texts) this.lines[this.y][this.x++] = { text, style: this.style };
    this.last = character;
  }

  /** @param {string} code a control character, or what follows an escape */
  control(code) {
    const { x, y, style, region: [top, bottom] } = this;
    switch (code) {
      case "\b": return this.moveTo(Math.min(x, this.columns - 1) - 1, y);
      case "\t": return this.moveTo(x + 8 - (x % 8), y);
      case "\r": return this.moveTo(0, y);
      case "\n": case "D": case "E":
        if (y === bottom) this.scroll(top, 1, true);
        return this.moveTo(code === "E" ? 0 : x, y === bottom ? y : y + 1);
      case "M": return y === top ? this.scroll(top, -1) : this.moveTo(x, y - 1);
      case "7": return void (this.saved = { x, y, style });
      case "8": return void Object.assign(this, this.saved);
      case "(0": case "(B": return void (this.drawsBoxes = code === "(0");
      case "c": return void Object.assign(this, new Screen(this.columns, this.rows, this.reply));
    }
  }

  /** @param {string} parameters @param {string} command */
  obey(parameters, command) {
    const { x, y, columns, rows } = this;
    const prefix = parameters.match(/^[<-?]/)?.[0] ?? "";
    const numbers = parameters.slice(prefix.length).split(";").map((it) => Math.min(parseInt(it) || 0, 9999));
    const [first, n] = [numbers[0], numbers[0] || 1];
    switch (prefix + command) {
      case "A": return this.moveTo(x, y - n);
      case "B": return this.moveTo(x, y + n);
      case "C": return this.moveTo(x + n, y);
      case "D": return this.moveTo(x - n, y);
      case "E": return this.moveTo(0, y + n);
      case "F": return this.moveTo(0, y - n);
      case "G": return this.moveTo(n - 1, y);
      case "d": return this.moveTo(x, n - 1);
      case "H": case "f": return this.moveTo((numbers[1] || 1) - 1, n - 1);
      case "J": return this.eraseScreen(first);
      case "K": return this.erase(y, first ? 0 : x, first === 1 ? x + 1 : columns);
      case "X": return this.erase(y, x, x + n);
      case "@": return this.shift(n);
      case "P": return this.shift(-n);
      case "L": return this.scroll(y, -n);
      case "M": return this.scroll(y, n);
      case "S": return this.scroll(this.region[0], n);
      case "T": return this.scroll(this.region[0], -n);
      case "b": return Array(Math.min(n, columns)).fill(this.last).forEach((it) => this.print(it));
      case "m": return this.restyle(numbers);
      case "n": return first === 6 ? this.reply(`\x1b[${y + 1};${x + 1}R`) : undefined;
      case "r": return this.setRegion(n - 1, Math.min(numbers[1] || rows, rows) - 1);
      case "h": case "l": case "?h": case "?l":
        return numbers.forEach((mode) => this.setMode(prefix + mode, command === "h"));
    }
  }

  /** @param {number} top @param {number} bottom */
  setRegion(top, bottom) {
    if (top < bottom) this.region = [top, bottom];
    this.moveTo(0, 0);
  }

  /** @param {string} mode @param {boolean} isOn */
  setMode(mode, isOn) {
    if (mode === "?1049" && isOn !== this.modes.has(mode)) {
      this.control(isOn ? "7" : "8");
      [this.lines, this.covered] = [this.covered ?? this.blankLines(this.rows), isOn ? this.lines : undefined];
    }
    this.modes[isOn ? "add" : "delete"](mode);
  }

  /** @param {number[]} codes */
  restyle(codes) {
    for (let code; (code = codes.shift()) !== undefined; ) {
      const [kind, last] = [code - (code % 10), code % 10];
      const part = kind === 30 || kind === 90 ? "ink" : "paper";
      if (code === 0) this.style = {};
      else if (code === 38 || code === 48) {
        const chosen = codes.shift() === 5 ? colour(codes.shift() ?? 0) : `rgb(${codes.splice(0, 3)})`;
        this.style = { ...this.style, [part]: chosen };
      } else if ([30, 40, 90, 100].includes(kind) && last < 8) {
        this.style = { ...this.style, [part]: colour(last + (kind >= 90 ? 8 : 0)) };
      } else this.style = { ...this.style, ...STYLES[code] };
    }
  }

  /** @param {number} x @param {number} y */
  moveTo(x, y) {
    this.x = Math.max(Math.min(x, this.columns - 1), 0);
    this.y = Math.max(Math.min(y, this.rows - 1), 0);
  }

  /** @param {number} count @returns {Cell[]} */
  blanks(count) {
    return Array(count).fill({ text: " ", style: { paper: this.style.paper } });
  }

  /** @param {number} length @returns {Cell[][]} */
  blankLines(length) {
    return Array.from({ length }, () => this.blanks(this.columns));
  }

  /** @param {number} y @param {number} from @param {number} to */
  erase(y, from, to) {
    this.lines[y].fill(this.blanks(1)[0], from, to);
  }

  /** @param {number} part 0 from the cursor, 1 up to it, or 2 for all */
  eraseScreen(part) {
    if (part > 2) return;
    const [from, to] = [part === 0 ? this.y + 1 : 0, part === 1 ? this.y : this.rows];
    for (let y = from; y < to; y++) this.erase(y, 0, this.columns);
    this.obey(String(part), "K");
  }

  /** Moves the rest of the cursor's line to the right, or to the left. @param {number} by */
  shift(by) {
    const [line, blanks] = [this.lines[this.y], this.blanks(Math.min(Math.abs(by), this.columns))];
    const rest = by > 0 ? [...blanks, ...line.slice(this.x)] : [...line.slice(this.x - by), ...blanks];
    this.lines[this.y] = [...line.slice(0, this.x), ...rest].slice(0, this.columns);
  }

  /** Moves the region's lines from `top` on up, or down. @param {number} top @param {number} by */
  scroll(top, by, isKept = false) {
    const [first, bottom] = this.region;
    if (top < first || top > bottom) return;
    const count = Math.min(Math.abs(by), bottom + 1 - top);
    const gone = this.lines.splice(by > 0 ? top : bottom + 1 - count, count);
    this.lines.splice(by > 0 ? bottom + 1 - count : top, 0, ...this.blankLines(count));
    if (isKept && top === 0 && !this.covered) this.scrolled.push(...gone);
  }
}
