//! The ways of running an application, on real processes: `dev`, the Helm chart and the Compose file.

mod chart;
mod compose;
mod containers;
mod dev;
mod support;
