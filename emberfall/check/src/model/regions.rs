//! The events on regions and the world.

use super::{Cell, FIRST_TAX, Model, RegionState, RoomState, Ruling, Totals};
use crate::{Answer, Code, Name, Room, Scope};

impl Model {
    pub(super) fn open_room(&mut self, room: Room) -> Ruling {
        self.region(room.region, Code::NoSuchContext)?;
        if self.room(room, Code::NoSuchRoom).is_ok() {
            return Err(Code::Exists);
        }
        self.region(room.region, Code::NoSuchContext)?.rooms.push(room.name);
        self.rooms.insert(room, RoomState::default());
        self.footprint.write(Cell::RoomExists(room));
        self.footprint.add(Cell::RoomCount(room.region), 1);
        Ok(Answer::Done)
    }

    pub(super) fn grant(&mut self, room: Room, name: Name, amount: u64, observed: Answer) -> Ruling {
        let known = self.region(room.region, Code::NoSuchContext)?.treasury;
        let before = match observed {
            _ if self.knows_treasury(room.region) => known,
            Answer::Granted { treasury, .. } => treasury.wrapping_add(amount),
            Answer::Rejected(Code::NotEnoughGold) => 0,
            _ => amount,
        };
        self.room(room, Code::NoSuchRoom)?;
        self.player(room, name, Code::NoSuchPlayer)?;
        self.footprint.read(Cell::Treasury(room.region));
        let treasury = before.checked_sub(amount).ok_or(Code::NotEnoughGold)?;

        self.region(room.region, Code::NoSuchContext)?.treasury = treasury;
        let pockets = &mut self.room(room, Code::NoSuchRoom)?.pockets;
        *pockets = pockets.wrapping_add(amount);
        let player = self.player(room, name, Code::NoSuchPlayer)?;
        let gold = player.gold.wrapping_add(amount);
        (player.gold, player.confirmed) = (gold, false);
        self.footprint.update(Cell::Treasury(room.region), amount > 0);
        self.footprint.update(Cell::Gold(room, name), amount > 0);
        self.footprint.add(Cell::Crowd(room), amount);
        Ok(Answer::Granted { treasury, gold })
    }

    pub(super) fn set_tax(&mut self, region: Name, percent: u8) -> Ruling {
        let state = self.region(region, Code::NoSuchContext)?;
        let (before, rooms) = (std::mem::replace(&mut state.tax, percent), state.rooms.len() as u64);
        self.footprint.update(Cell::Tax(region), before != percent);
        self.footprint.read(Cell::RoomCount(region));
        Ok(Answer::Taxed { rooms })
    }

    pub(super) fn collect(&mut self, region: Name, observed: Answer) -> Ruling {
        self.footprint.read(Cell::RegionExists(region));
        let state = self.regions.get_mut(&region).ok_or(Code::NoSuchContext)?;
        let mut collected = 0;
        for room in state.rooms.iter().map(|&name| Room { region, name }) {
            let till = self.rooms.get_mut(&room).map_or(0, |room| std::mem::take(&mut room.till));
            self.footprint.add(Cell::Till(room), till);
            collected += till;
        }
        let treasury = state.treasury.wrapping_add(collected);
        state.treasury = treasury;
        self.footprint.read(Cell::Tills(region));
        self.footprint.update(Cell::Treasury(region), collected > 0);
        match observed {
            Answer::Collected { collected: all, .. } if all >= collected && !self.knows_treasury(region) => {
                Ok(observed)
            }
            _ => Ok(Answer::Collected { collected, treasury }),
        }
    }

    pub(super) fn travel(&mut self, on: Scope, name: Name, from: Room, to: Room, observed: Answer) -> Ruling {
        if let Scope::Region(region) = on {
            self.region(region, Code::NoSuchContext)?;
            if from.region != region || to.region != region {
                return Err(Code::Outside);
            }
        }
        if from == to {
            return Err(Code::SameRoom);
        }
        let rooms = [from, to].map(|room| (Cell::RoomExists(room), self.rooms.contains_key(&room)));
        self.footprint.read_pair(rooms);
        if rooms.iter().any(|(_, exists)| !exists) {
            return Err(Code::NoSuchRoom);
        }
        self.occupancy(from, name, observed)?;
        self.vacancy(to, name, observed)?;

        let player = self.take(from, name, observed);
        let gold = player.gold;
        self.put(to, name, player);
        if from.region != to.region {
            self.count_in_region(from.region, -1, gold.wrapping_neg());
            self.count_in_region(to.region, 1, gold);
        }
        Ok(Answer::Carried { gold })
    }

    pub(super) fn audit(&mut self, on: Scope) -> Ruling {
        let (cell, &Totals { players, gold }) = match on {
            Scope::World => (Cell::WorldTotals, &self.totals),
            Scope::Region(region) => (Cell::RegionTotals(region), &self.region(region, Code::NoSuchContext)?.totals),
        };
        self.footprint.read(cell);
        Ok(Answer::Audited { players, gold })
    }

    pub(super) fn open_region(&mut self, region: Name, treasury: u64) -> Ruling {
        if self.region(region, Code::NoSuchRegion).is_ok() {
            return Err(Code::Exists);
        }
        let totals = Totals { players: 0, gold: treasury };
        self.regions.insert(region, RegionState { treasury, tax: FIRST_TAX, rooms: Vec::new(), totals });
        self.footprint.write(Cell::RegionExists(region));
        self.count_in_world(0, treasury);
        Ok(Answer::Done)
    }

    pub(super) fn fund(&mut self, region: Name, gold: u64, observed: Answer) -> Ruling {
        let state = self.region(region, Code::NoSuchRegion)?;
        state.treasury += gold;
        let treasury = match (state.treasury, observed) {
            (_, Answer::Funded { treasury, .. }) if !self.knows_treasury(region) => treasury,
            (treasury, _) => treasury,
        };
        self.minted += gold;
        self.footprint.update(Cell::Minted, gold > 0);
        self.footprint.update(Cell::Treasury(region), gold > 0);
        self.count_in_world(0, gold);
        self.count_in_region(region, 0, gold);
        match observed {
            Answer::Funded { minted, .. } if self.share.is_some() => Ok(Answer::Funded { minted, treasury }),
            _ => Ok(Answer::Funded { minted: self.minted, treasury }),
        }
    }

    /// Gold that leaves is given negated.
    pub(super) fn count_in_world(&mut self, players: i64, gold: u64) {
        self.totals.add(players, gold);
        self.footprint.add(Cell::WorldTotals, players.unsigned_abs() | gold);
    }

    pub(super) fn count_in_region(&mut self, region: Name, players: i64, gold: u64) {
        if let Some(state) = self.regions.get_mut(&region) {
            state.totals.add(players, gold);
            self.footprint.add(Cell::RegionTotals(region), players.unsigned_abs() | gold);
        }
    }

    fn region(&mut self, region: Name, missing: Code) -> Result<&mut RegionState, Code> {
        self.footprint.read(Cell::RegionExists(region));
        self.regions.get_mut(&region).ok_or(missing)
    }
}
