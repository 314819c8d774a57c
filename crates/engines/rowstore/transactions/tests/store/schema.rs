//! Schema changes among open transactions, and ranges over composite keys.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::pin::pin;

use synod_transactions::*;

use crate::bank::*;

#[tokio::test]
async fn dropping_a_table_fails_its_writers_and_spares_its_readers() {
    let mut bank = Bank::open().await;
    let (mut reader, mut writer) = (bank.begin(), bank.begin());
    reader.snapshot().await.unwrap();
    bank.set(&mut writer, 1, 11).await.unwrap();
    bank.alter(drop_table("accounts")).await;
    bank.alter(create_table("accounts", ColumnType::BigInt)).await;
    bank.store().flush().unwrap();

    let (gone, new) = (Error::NoSuchTable("bank.accounts".into()), Accounts::of(bank.store()));
    assert_eq!(bank.commit(writer).await, Err(gone.clone()));
    assert_eq!(bank.lock(&mut bank.begin(), 2).await, Err(gone.clone()));
    assert_eq!(bank.get(&mut bank.begin(), 2).await, Err(gone));
    assert_eq!(bank.all(&mut reader).await, [(1, 10), (2, 20)]);
    assert_eq!(new.get(&mut reader, 1).await, Err(Error::TableChanged));
    assert_eq!(new.lock(&mut bank.begin(), 1).await, Ok(None));
    assert_eq!(bank.balances(), [], "the old rows have left the engine");
}

#[tokio::test]
async fn a_complaint_about_an_unchosen_schema_change_waits_for_its_verdict() {
    let bank = Bank::open().await;
    let create = || create_table("cards", ColumnType::Int);
    let _ = bank.begin().commit_schema(create(), &mut None).await.unwrap();
    let mut none = None;
    let mut again = pin!(bank.begin().commit_schema(create(), &mut none));
    assert!(is_waiting(again.as_mut()));

    bank.term().settle(bank.store().position()).unwrap();
    assert_eq!(again.await.err(), Some(Error::NotPrimary), "not 'exists': it never will");
    assert!(bank.store().catalog().table("bank", "cards").is_none());
}

#[tokio::test]
async fn a_table_is_not_made_with_the_collations_of_an_older_catalog() {
    let mut bank = Bank::open().await;
    let create = async |bank: &Bank, name, planned_in: &Catalog| {
        let change = create_table(name, ColumnType::VarChar(4));
        bank.begin().commit_planned_schema(change, Some(planned_in), &mut None).await.err()
    };
    let first = bank.store().catalog();
    bank.alter(drop_table("accounts")).await;
    assert_eq!(create(&bank, "accounts", &first).await, Some(Error::TableExists("accounts".into())));
    bank.alter(SchemaChange::DropDatabase("bank".into())).await;
    let second = bank.store().catalog();
    bank.alter(SchemaChange::CreateDatabase("bank".into(), Collation::Usual)).await;
    for earlier in [first, second] {
        assert_eq!(create(&bank, "cards", &earlier).await, Some(Error::NoSuchDatabase("bank".into())));
    }
    assert_eq!(create(&bank, "cards", &bank.store().catalog()).await, None);
}

#[tokio::test]
async fn an_invalid_schema_change_reaches_neither_the_log_nor_the_catalog() {
    let bank = Bank::open().await;
    let both = ["accounts", "missing"].map(|name| ("bank".into(), name.into()));
    for change in [
        SchemaChange::CreateDatabase("bank".into(), Default::default()),
        SchemaChange::DropDatabase("missing".into()),
        SchemaChange::DropTables(both.into()),
        create_table("accounts", ColumnType::Int),
        create_table("", ColumnType::Int),
        create_table("wide", ColumnType::Decimal { precision: 39, scale: 0 }),
    ] {
        assert!(bank.begin().commit_schema(change.clone(), &mut None).await.is_err(), "{change:?}");
    }
    assert_eq!(bank.term().take_batch(), None);
    assert_eq!(bank.lock(&mut bank.begin(), 1).await, Ok(Some(10)));
}

#[tokio::test]
async fn a_range_over_a_composite_key_holds_exactly_its_rows() {
    let mut bank = Bank::open().await;
    let columns = vec![column("day", ColumnType::Int), column("owner", ColumnType::VarChar(2))];
    let schema = Schema { database: "bank".into(), name: "days".into(), columns, key: vec![1, 0] };
    bank.alter(SchemaChange::CreateTable(schema)).await;
    let table = bank.store().catalog().table("bank", "days").unwrap().clone();
    let owner = |name: &'static str| Value::Bytes(name.into());
    let mut txn = bank.begin();
    for values in
        ["", "a", "ab"].iter().flat_map(|name| [-1, 255, 256].map(|day| [Value::Int(day), owner(name)]))
    {
        let lock = txn.lock(&table, table.key_of(&values).unwrap()).await.unwrap();
        txn.write(lock, Some(table.row(&values).unwrap())).unwrap();
    }
    bank.commit(txn).await.unwrap();

    let days = |prefix: &[Value], lower, upper| {
        let rows = bank.store().snapshot().rows(&table.range(prefix, lower, upper).unwrap(), 99).unwrap();
        rows.iter().map(|(_, row)| int(row, 0)).collect::<Vec<_>>()
    };
    let (a, long) = (owner("a"), owner("aaa"));
    assert_eq!(days(&[owner("a")], Unbounded, Unbounded), [-1, 255, 256]);
    assert_eq!(days(&[owner("a")], Excluded(&Value::Int(-1)), Included(&Value::Int(255))), [255]);
    assert_eq!(days(&[owner("a")], Excluded(&Value::Int(255)), Excluded(&Value::Int(i64::MAX))), [256]);
    assert_eq!(days(&[owner("a")], Included(&Value::Int(256)), Included(&Value::Int(-1))), [0; 0]);
    assert_eq!(days(&[], Excluded(&a), Unbounded).len(), 3);
    assert_eq!(days(&[], Unbounded, Excluded(&long)).len(), 6);
}
