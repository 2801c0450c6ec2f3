# The size of the binary

## The problem

`cargo build --release` gave 85.5 MB at `51536816`. Of 63 MB of code, 10.3 MB was Roost's own futures and 5.5 MB their drop glue.
An `async fn` is compiled again in each unit that awaits it: `Bucket::get` was there 36 times, `put` 30 times and `handler::execute` 15 times.
`nm -S -C --size-sort`, on a build with `CARGO_PROFILE_RELEASE_STRIP=none`, shows this.

## Boxing

| Option | Outcome |
| --- | --- |
| Write `BoxFuture` by hand | It indents each body again, and every lifetime must be named. Not tried. |
| The crate `async-recursion`, which does the same as an attribute | It cannot compile an argument such as `Target<'_>`, which most of the node's API has. Its future also drops an unused argument at once, which would free a guard early. |
| **An attribute of our own, `boxed`** | It is about 100 lines, and one line for each `impl`. The binary has 73.4 MB. |
