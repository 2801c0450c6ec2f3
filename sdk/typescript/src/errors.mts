/** A call has failed, and to repeat it did not help or was not safe. */
export class RoostError extends Error {
  /** The API's `Roost-Error`, or `no_answer`. */
  readonly code: string;
  readonly status: number | undefined;
  /** Whether the call may have had effect. */
  inDoubt: boolean;

  constructor(message: string, code: string, status?: number, inDoubt = false) {
    super(message);
    this.name = new.target.name;
    this.code = code;
    this.status = status;
    this.inDoubt = inDoubt;
  }
}

/** There is no such machine, checkpoint, process or file. */
export class NotFound extends RoostError {}

/**
 * The machine may have lost what it was told, as when its host has crashed or another client has restored it.
 * Unless this is `inDoubt`, the call itself did nothing. The next call works on the machine as it now is.
 */
export class WentBack extends RoostError {}

/** A client has suspended the machine during a command. To wait for `machine.process(pid)` wakes it again. */
export class Suspended extends RoostError {
  readonly pid: number;

  constructor(machine: string, pid: number) {
    super(`${machine} was suspended during process ${pid}`, "suspended", undefined, true);
    this.pid = pid;
  }
}
