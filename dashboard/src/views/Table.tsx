// The tables of the panels, and the links in them.

import type { ComponentChildren, JSX } from "preact";
import { linkTo } from "../data/address";
import { useRoving } from "./roving";

export interface Column<Row> {
  title: string;
  cell: (row: Row) => ComponentChildren;
  isFigure?: boolean;
}

interface Props<Row> {
  columns: Column<Row>[];
  rows: Row[];
  keyOf: (row: Row) => string;
}

/** On a phone each row is a card, whose cells carry their column's title. */
export function Table<Row>({ columns, rows, keyOf }: Props<Row>): JSX.Element {
  const lookOf = (column: Column<Row>): string => (column.isFigure ? "number" : "");
  return (
    <div class="scrolls" {...useRoving<HTMLDivElement>()}>
      <table>
        <thead>
          <tr>
            {columns.map((column) => (
              <th class={lookOf(column)}>{column.title}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row) => (
            <tr key={keyOf(row)}>
              {columns.map((column) => (
                <td class={lookOf(column)} data-title={column.title}>
                  {column.cell(row)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

export function ContextLink({ path, children }: { path: string; children?: string }): JSX.Element {
  return (
    <a class="path" href={linkTo({ context: path })} title={children && path}>
      {children ?? path}
    </a>
  );
}
