//! A trial of fewer connections, which `ROOST_TRY_GRID` switches on.
//!
//! The hosts stand in a square, in the order of their addresses. Each keeps connections only to its
//! own row and column, about 2√n in all, and reaches any other host through one of those.

use std::collections::HashMap;
use std::net::SocketAddr;

/// The relay for each of the `live` peers that is not in a row or a column with `me`.
pub fn relays(me: SocketAddr, live: &[SocketAddr]) -> HashMap<SocketAddr, SocketAddr> {
    if std::env::var_os("ROOST_TRY_GRID").is_none() {
        return HashMap::new();
    }
    let mut all = [live, &[me]].concat();
    all.sort_unstable();
    let (width, own) = ((all.len() - 1).isqrt() + 1, all.partition_point(|it| *it < me));
    let corner = |row: usize, column: usize| all.get(row / width * width + column % width);
    let distant =
        (0..all.len()).filter(|it| it / width != own / width && it % width != own % width);
    distant.filter_map(|it| Some((all[it], *corner(own, it).or(corner(it, own))?))).collect()
}
