//! The events on players and rooms.

use super::{Cell, Footprint, LEDGER_LENGTH, Model, Player, RoomState, Ruling};
use crate::{Answer, Code, Entry, Name, Room};

impl Model {
    pub(super) fn walk(&mut self, room: Room, player: Name, (x, y): (i32, i32), observed: Answer) -> Ruling {
        let answer = self.player(room, player, Code::NoSuchContext)?.walk(x, y, observed);
        self.footprint.write(Cell::Steps(room, player));
        Ok(answer)
    }

    pub(super) fn inspect(&mut self, room: Room, player: Name, observed: Answer) -> Ruling {
        let answer = self.player(room, player, Code::NoSuchContext)?.inspect(observed);
        for cell in [Cell::Steps, Cell::Gold, Cell::Inventory] {
            self.footprint.read(cell(room, player));
        }
        Ok(answer)
    }

    pub(super) fn spawn(&mut self, room: Room, name: Name, player: Player, observed: Answer) -> Ruling {
        self.room(room, Code::NoSuchContext)?;
        self.vacancy(room, name, observed)?;
        self.count_in_world(1, player.gold);
        self.count_in_region(room.region, 1, player.gold);
        self.put(room, name, player);
        Ok(Answer::Done)
    }

    pub(super) fn despawn(&mut self, room: Room, name: Name, observed: Answer) -> Ruling {
        self.room(room, Code::NoSuchContext)?;
        self.occupancy(room, name, observed)?;
        let gold = self.take(room, name, observed).gold;
        self.count_in_world(-1, gold.wrapping_neg());
        self.count_in_region(room.region, -1, gold.wrapping_neg());
        Ok(Answer::Carried { gold })
    }

    pub(super) fn trade(&mut self, room: Room, mut deal: Entry, observed: Answer) -> Ruling {
        let Entry { seller, buyer, item, count, price, .. } = deal;
        self.room(room, Code::NoSuchContext)?;
        if seller == buyer {
            return Err(Code::SamePlayer);
        }
        let (tax, footprint) = (self.regions[&room.region].tax, &mut self.footprint);
        let state = self.rooms.get_mut(&room).ok_or(Code::NoSuchContext)?;
        let [selling, buying] = state.players.get_disjoint_mut([&seller, &buyer]);
        footprint.read_pair([
            (Cell::Presence(room, seller), selling.is_some()),
            (Cell::Presence(room, buyer), buying.is_some()),
        ]);
        let (selling, buying) = selling.zip(buying).ok_or(Code::NoSuchPlayer)?;

        if count > 0 {
            footprint.read(Cell::Item(room, seller, item));
            if !selling.has(item, count).unwrap_or(observed != Answer::Rejected(Code::NotEnoughItems)) {
                return Err(Code::NotEnoughItems);
            }
        }
        footprint.read(Cell::Gold(room, buyer));
        if buying.gold < price.into() {
            return Err(Code::NotEnoughGold);
        }

        let fee = u64::from(price) * u64::from(tax) / 100;
        let seller_gold = selling.exchange(item, -i64::from(count), i64::from(price) - fee.cast_signed());
        let buyer_gold = buying.exchange(item, count.into(), -i64::from(price));
        state.trades += 1;
        state.till += fee;
        state.pockets = state.pockets.wrapping_sub(fee);
        deal.entry = state.trades;
        if state.ledger.len() == LEDGER_LENGTH {
            state.ledger.pop_front();
        }
        state.ledger.push_back(deal);
        footprint.traded(room, &deal, fee);
        Ok(Answer::Traded { entry: deal.entry, fee, seller_gold, buyer_gold })
    }

    pub(super) fn say(&mut self, room: Room, player: Name) -> Ruling {
        self.room(room, Code::NoSuchContext)?;
        self.player(room, player, Code::NoSuchPlayer).map(|_| Answer::Done)
    }

    pub(super) fn look(&mut self, room: Room) -> Ruling {
        let state = self.room(room, Code::NoSuchContext)?;
        let (players, gold, till, trades) = (state.players.len() as u32, state.pockets, state.till, state.trades);
        for cell in [Cell::Crowd(room), Cell::Till(room), Cell::Tax(room.region), Cell::Ledger(room)] {
            self.footprint.read(cell);
        }
        Ok(Answer::Looked { players, gold, till, tax: self.regions[&room.region].tax, trades })
    }

    pub(super) fn ledger(&mut self, room: Room) -> Ruling {
        let answer = Answer::of_ledger(self.room(room, Code::NoSuchContext)?.ledger.iter().copied());
        self.footprint.read(Cell::Ledger(room));
        Ok(answer)
    }

    pub(super) fn room(&mut self, room: Room, missing: Code) -> Result<&mut RoomState, Code> {
        self.footprint.read(Cell::RoomExists(room));
        self.rooms.get_mut(&room).ok_or(missing)
    }

    pub(super) fn player(&mut self, room: Room, name: Name, missing: Code) -> Result<&mut Player, Code> {
        self.footprint.read(Cell::Presence(room, name));
        self.rooms.get_mut(&room).and_then(|room| room.players.get_mut(&name)).ok_or(missing)
    }

    /// Demands that the room has this player.
    pub(super) fn occupancy(&mut self, room: Room, name: Name, observed: Answer) -> Result<(), Code> {
        let present = self.presence(room, name).unwrap_or(observed != Answer::Rejected(Code::NoSuchPlayer));
        if present { Ok(()) } else { Err(Code::NoSuchPlayer) }
    }

    /// Demands that the room lacks this player.
    pub(super) fn vacancy(&mut self, room: Room, name: Name, observed: Answer) -> Result<(), Code> {
        let present = self.presence(room, name).unwrap_or(observed == Answer::Rejected(Code::Exists));
        if present { Err(Code::Exists) } else { Ok(()) }
    }

    fn presence(&mut self, room: Room, name: Name) -> Option<bool> {
        self.knows_room(room).then(|| self.player(room, name, Code::NoSuchPlayer).is_ok())
    }

    pub(super) fn put(&mut self, room: Room, name: Name, player: Player) {
        if self.knows_room(room)
            && let Some(state) = self.rooms.get_mut(&room)
        {
            self.footprint.write(Cell::Presence(room, name));
            self.footprint.add(Cell::Crowd(room), 1);
            state.pockets = state.pockets.wrapping_add(player.gold);
            state.players.insert(name, player);
        }
    }

    /// Takes a player out of a room; from one outside the focus, a stranger with the gold that was observed.
    pub(super) fn take(&mut self, room: Room, name: Name, observed: Answer) -> Player {
        if let Some(state) = self.rooms.get_mut(&room)
            && let Some(mut player) = state.players.remove(&name)
        {
            self.footprint.write(Cell::Presence(room, name));
            self.footprint.add(Cell::Crowd(room), 1);
            state.pockets = state.pockets.wrapping_sub(player.gold);
            player.confirmed = false;
            return player;
        }
        Player::stranger(if let Answer::Carried { gold } = observed { gold } else { 0 })
    }
}

impl Footprint {
    /// Two things that must both exist. If one is missing, it alone decided; if both are, neither did alone.
    pub(super) fn read_pair(&mut self, [(first, has_first), (second, has_second)]: [(Cell, bool); 2]) {
        if has_second {
            self.read(first);
        }
        if has_first {
            self.read(second);
        }
    }

    fn traded(&mut self, room: Room, deal: &Entry, fee: u64) {
        let price = u64::from(deal.price);
        self.write(Cell::Ledger(room));
        self.update(Cell::Gold(room, deal.buyer), price > 0);
        self.update(Cell::Gold(room, deal.seller), price > fee);
        self.add(Cell::Tills(room.region), fee);
        if price > 0 {
            self.read(Cell::Tax(room.region));
        }
        if deal.count > 0 {
            for player in [deal.seller, deal.buyer] {
                self.write(Cell::Item(room, player, deal.item));
                self.add(Cell::Inventory(room, player), 1);
            }
        }
    }
}
