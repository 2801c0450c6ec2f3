//! Makes the images that Linux machines start from.
//!
//! An image is a root disk and a snapshot of a machine that has booted from it.
//!
//! | module | what it does |
//! | --- | --- |
//! | `service` | takes a host's builds, keeps their [`records`], and names their images |
//! | [`recipe`], [`dockerfile`], `names` | say what a build is to do, and what its image is called |
//! | `build` | carries a recipe out, with a cache of its steps |
//! | `direct` | makes an image in a command that has the bucket's keys, with a kernel from `packaged_kernel` or `debian` |
//! | `supplier` | gives every boot this build's init and agent, and the fleet's kernel |
//! | `registry` | downloads a container image |
//! | `filesystem`, with `oci` and `attributes` | makes a root disk, in a jail |
//! | `builder`, `workshop` | put a disk in the bucket, run a guest on it, and save that |

mod attributes;
mod build;
mod builder;
mod debian;
mod direct;
pub mod dockerfile;
mod filesystem;
mod free_blocks;
mod inventory;
mod names;
mod oci;
pub mod own_programs;
mod packaged_kernel;
pub mod recipe;
mod records;
mod registry;
mod root_disk;
mod service;
mod supplier;
mod tools;
mod tuning;
mod workshop;

pub use uuid::Uuid;

pub use self::debian::Packages;
pub use self::direct::{Contents, Destination, Direct, DirectFlags};
pub use self::filesystem::main_if_unpacker;
pub use self::names::{DEFAULT_TAG, Scope, Title};
pub use self::packaged_kernel::fetch_kernel;
pub use self::records::log::Line;
pub use self::records::{BuildRecord, Failure, Order, Phase, date_of};
pub use self::registry::{Login, Rules, allowed_registry};
pub use self::service::{Builds, Listed, Tagging};
pub use self::supplier::Supplies;
pub use self::tuning::{KEEP_RECORDS_FOR, MAX_RECIPE_BYTES};
pub use self::workshop::Workshop;
