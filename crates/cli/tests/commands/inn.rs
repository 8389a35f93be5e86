//! Two builds of an application whose guests change rooms. Only a guest has a new version in the second.

macro_rules! inn {
    ($build:ident, $version:literal, $($upgrade:tt)*) => {
        pub(crate) mod $build {
            use loom::prelude::*;

            #[loom::context]
            pub(crate) struct Inn {
                rooms: Children<Room>,
            }

            #[loom::context(owner = Inn)]
            pub(crate) struct Room {
                guests: Children<Guest>,
            }

            #[loom::context(owner = Room, version = $version)]
            pub(crate) struct Guest {}

            #[loom::events]
            impl Inn {
                #[event]
                fn lodge(&self, room: Name, guest: Name) {
                    self.rooms.get_or_create(&room).lodge(guest);
                }

                #[event]
                fn rehouse(&self, cx: &Cx<Self>, guest: Name, from: Name, to: Name) {
                    let parcel = self.rooms.get_or_create(&from).leave(guest, cx.address().child(&to));
                    self.rooms.get_or_create(&to).arrive(parcel);
                }
            }

            #[loom::events]
            impl Room {
                #[internal]
                fn lodge(&self, guest: Name) {
                    self.guests.create(&guest);
                }

                #[internal]
                fn leave(&self, guest: Name, to: Address<Self>) -> Parcel<Guest> {
                    self.guests.detach(&guest, &to).unwrap()
                }

                #[internal]
                fn arrive(&self, guest: Parcel<Guest>) {
                    assert!(self.guests.attach(guest).is_ok());
                }
            }

            #[loom::events]
            impl Guest {
                $($upgrade)*
            }
        }
    };
}

inn!(first, 1,);
inn!(
    second,
    2,
    #[upgrade]
    fn upgrade(&self, _from: u32) {}
);
