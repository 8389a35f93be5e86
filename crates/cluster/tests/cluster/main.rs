//! The cluster layer against small models of what surrounds it, on a virtual clock.

mod balancer;
mod deploys;
mod disorder;
mod evening;
mod loads;
mod membership;
mod model;
mod network;
mod overload;
mod placer;
mod shared_machines;
